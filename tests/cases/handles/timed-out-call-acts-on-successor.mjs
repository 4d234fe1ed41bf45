// A handle's `revoke` times out while its client cannot reach the ledger. Another server revokes and resumes the
// match. After every transaction signed during the call has expired, the network recovers. The successor must stay active.
// With --control, the handle makes no call.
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

await runCase(async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const { ledger, createSocket } = await createNetwork(cluster.profilePath);
  const game = await (
    await cluster.connect({ createSocket, timeoutMs: 4000 })
  ).delegate("match", { keys: ["board"] });
  ledger.setPartitioned(true);
  if (!isControl) console.log(`revoke: ${describeResult(await settle(game.revoke(), 20_000))}`);
  await sleep(65_000);
  const other = await client.attach("match", { slot: 1 });
  await other.revoke();
  await other.resume();
  await (
    await other.apply(new Transaction().put("board", "resumed"))
  ).committed;
  ledger.setPartitioned(false);
  ledger.resetConnections();
  await sleep(10_000);
  const { assignment, end } = await client.getDelegation("match");
  return {
    hasPassed: !end,
    message: `successor ${assignment.number}, started 65 s after the call returned, is ${end?.reason ?? "active"}`,
  };
});
