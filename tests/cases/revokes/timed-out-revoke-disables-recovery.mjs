// A server's `revoke` times out while it cannot reach the ledger, and never takes effect. The match
// continues, and its executor dies later. The handle has `autoResume` and `replay`, so it must
// resume the match and commit its applied transaction. `--control` leaves out the `revoke`.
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

/** Exceeds the 30 s for which a handle repeats one request. */
const PARTITION_MS = 34_000;
/** Exceeds the validity of a signed transaction, which is 25 blocks. */
const VALIDITY_MS = 11_000;

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 2 });
  const client = await cluster.connect();
  const network = await createNetwork(cluster.profilePath);
  const server = await cluster.connect({ createSocket: network.createSocket, timeoutMs: 10_000 });
  const game = await server.delegate("match/1", {
    keys: ["board"],
    autoResume: true,
    replay: true,
    checkpointIntervalMs: 5000,
  });
  network.ledger.setPartitioned(true);
  const [revoke] = await Promise.all([
    settle(isControl || game.revoke(), PARTITION_MS),
    sleep(PARTITION_MS),
  ]);
  if (!isControl && revoke.error?.code !== "outcome_unknown")
    throw new Error(`the revoke's result is ${describeResult(revoke)}`);
  network.ledger.setPartitioned(false);
  network.ledger.resetConnections();
  await sleep(VALIDITY_MS);
  const before = await client.getDelegation("match/1");
  if (before.end) throw new Error("the revoke took effect");

  const applied = await game.apply(new Transaction().put("board", "ann leads"));
  cluster.signalNode(before.executor, "SIGKILL");
  const outcome = await settle(applied.committed, 30_000);
  await sleep(3000);
  const { end } = await client.getDelegation("match/1");
  return {
    hasPassed: "value" in outcome && !end,
    message: `the transaction's outcome is ${describeResult(outcome)}, and the match is ${end ? "not resumed" : "active"}`,
  };
});
