// Server A is cut off. Server B attaches, which fences A, and stays attached without a transaction for
// 8 checkpoint intervals. The executor dies. A's network returns while B is up to 2.5 s slower to reach the successor.
// A must get `displaced`, and none of its later transactions may apply.
// With --control, B commits one transaction first, which is what makes the ledger record the fence.
import {
  Transaction,
  describeResult,
  isControl,
  runCase,
  settle,
  sleep,
  waitUntil,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { recordEvents } from "../support/delegations.mjs";
import { createNetwork } from "../support/network.mjs";

await runCase(async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const [networkA, networkB] = [
    await createNetwork(cluster.profilePath),
    await createNetwork(cluster.profilePath),
  ];
  const serverA = await cluster.connect({ createSocket: networkA.createSocket });
  const serverB = await cluster.connect({ createSocket: networkB.createSocket });
  const oldHolder = await serverA.delegate("match", {
    keys: ["board"],
    executor: "executor-1",
    replay: true,
  });
  await (
    await oldHolder.apply(new Transaction().put("board", "before the fence"))
  ).committed;
  for (const route of [networkA.ledger, networkA.executor]) route.setPartitioned(true);

  const newHolder = await serverB.attach("match", { replay: true });
  const events = recordEvents(newHolder);
  if (isControl)
    await (
      await newHolder.apply(new Transaction().put("board", "new holder"))
    ).committed;
  const staleFinish = oldHolder.finish(
    new Transaction().put("board", "fenced holder"),
    "stale result",
  );
  staleFinish.catch(() => {});
  await sleep(8000);
  const { slots } = await client.getDelegation("match");
  console.log(`8 s after the fence, the ledger has ${slots[0].epochStarts.length} slot epochs`);

  cluster.signalNode("executor-1", "SIGKILL");
  networkB.executor.setPartitioned(true);
  await waitUntil("the revert", 40_000, () => events.some(({ type }) => type === "ended"));
  for (const route of [networkA.ledger, networkA.executor]) {
    route.setPartitioned(false);
    route.resetConnections();
  }
  await settle(staleFinish, 2500);
  networkB.executor.setPartitioned(false);
  networkB.executor.resetConnections();

  const staleResult = await settle(staleFinish, 20_000);
  const newResult = await settle(
    newHolder.apply(new Transaction().put("board", "new holder")),
    20_000,
  );
  const board = (await client.read(["board"])).getText("board");
  console.log(
    `the new holder's transaction: ${describeResult(newResult)}; the ledger has "${board}"`,
  );
  return {
    hasPassed: Boolean(staleResult.error) && board !== "fenced holder",
    message: `the fenced holder's finish: ${describeResult(staleResult)}`,
  };
});
