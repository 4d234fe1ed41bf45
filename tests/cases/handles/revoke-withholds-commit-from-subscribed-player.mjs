// P1 and BR-10: a transaction gets `applied`, and later `committed`, which agrees with the ledger.
// 1. A subscribed player applies a move, and its connection loses the executor's responses.
// 2. The owner revokes the match, which commits the move, and does not resume it. The player's connection works again.
// 3. The player learns of the end from the ledger. Within 20 s its move must be reported as committed.
// With --control the player is not subscribed.
import {
  Transaction,
  describeResult,
  isControl,
  runCase,
  settle,
  waitUntil,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { createNetwork } from "../support/network.mjs";

await runCase({ timeoutMs: 90_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const owner = await cluster.connect();
  const game = await owner.delegate("match", { keys: ["score"] });
  const { executor, createSocket } = await createNetwork(cluster.profilePath);
  const token = game.issueToken(1, { rules: [{ allow: "put", keys: ["score"] }] });
  const player = await cluster
    .createClient({ key: undefined, createSocket })
    .join(token, { subscribe: !isControl });
  const events = [];
  player.addListener((event) => events.push(event.type));
  executor.dropsResponses = true;
  const outcome = player
    .apply(new Transaction().put("score", "1"))
    .then(({ committed }) => committed);
  await waitUntil("the move", 5000, async () => (await game.read()).getValue("score"));
  await game.revoke();
  executor.dropsResponses = false;
  executor.resetConnections();
  const result = await settle(outcome, 20_000);
  const score = (await owner.read(["score"])).getText("score");
  return {
    hasPassed: "value" in result,
    message: `the ledger has the score ${score}, and the move is ${describeResult(result)}, after ${events}`,
  };
});
