// An invalid token in `renewToken` costs a handle nothing. A player of a match with private records renews with a corrupt one
// while its executor is dead, and must still get the rollback's state and continue. With --control the new token is valid.
import {
  Transaction,
  describeResult,
  isControl,
  runCase,
  settle,
  waitUntil,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 2 });
  const options = {
    keys: ["hand"],
    privatePrefixes: ["hand"],
    executor: "executor-1",
    autoResume: true,
  };
  const game = await (await cluster.connect()).delegate("match", options);
  const issueToken = () =>
    game.issueToken(1, { keys: ["hand"], operations: ["put"], mayReadPrivate: true });
  const player = await cluster.createClient({ key: undefined }).join(issueToken());

  await cluster.stopNode("executor-1");
  await waitUntil("the player reconnects", 10_000, () => player.connectionState !== "connected");
  const token = issueToken();
  const corruptToken = token.slice(0, -8) + (token.at(-8) === "0" ? "1" : "0") + token.slice(-7);
  await player.renewToken(isControl ? token : corruptToken);
  const hasDecided = () =>
    player.connectionState === "disconnected" || player.connectionState === "connected";
  await waitUntil("the player follows the revert", 30_000, hasDecided);
  player.acknowledgeRollback();
  const result = await settle(player.apply(new Transaction().put("hand", "a")), 15_000);
  return {
    hasPassed: "value" in result,
    message: `the next transaction: ${describeResult(result)}`,
  };
});
