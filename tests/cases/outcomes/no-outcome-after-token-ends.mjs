// A player's connection breaks with a transaction in flight, and before it reconnects its slot is
// closed, or its token expires. The transaction must get an outcome, and the handle must close.
// With --control the connection is not broken.
import {
  Transaction,
  describeResult,
  isControl,
  runCase,
  settle,
  sleep,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { createNetwork } from "../support/network.mjs";

const TIMEOUT_MS = 45_000;

await runCase(async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const game = await client.delegate("match", { keys: ["board", "clock"] });
  const ticker = setInterval(
    () => game.apply(new Transaction().add("clock", 1)).catch(() => {}),
    100,
  );
  const rules = [{ allow: "put", keys: ["board"] }];
  const runPlayer = async (label, token, endToken) => {
    const { executor, createSocket } = await createNetwork(cluster.profilePath);
    const player = await (await cluster.connect({ key: undefined, createSocket })).join(token);
    executor.setPartitioned(!isControl);
    const outcome = player
      .apply(new Transaction().put("board", label))
      .then((applied) => applied.committed);
    outcome.catch(() => {});
    await endToken();
    await sleep(500);
    executor.setPartitioned(false);
    const [result, closed] = await Promise.all([
      settle(outcome, TIMEOUT_MS),
      settle(player.closed, TIMEOUT_MS),
    ]);
    console.log(
      `${label}: transaction ${describeResult(result)}; closed ${describeResult(closed)}; ${player.connectionState}`,
    );
    return Boolean(result.isPending || closed.isPending);
  };
  const results = await Promise.all([
    runPlayer("closed slot", game.issueToken(1, { rules }), () => game.closeSlots([1])),
    runPlayer("expired token", game.issueToken(2, { rules, validityMs: 3000 }), () => sleep(4000)),
  ]);
  clearInterval(ticker);
  const pendingCount = results.filter(Boolean).length;
  return {
    hasPassed: pendingCount === 0,
    message: `${pendingCount} of 2 players had no outcome ${TIMEOUT_MS} ms after the network recovered`,
  };
});
