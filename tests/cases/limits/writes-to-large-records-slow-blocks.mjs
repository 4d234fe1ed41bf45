// P4: records are writable within 15 s of their executor's failure, also under overload.
// Trigger: another application's writes of 1.4 KB each add 1 to 64 records of 64 KiB. With --control, of 8 bytes.
import { Transaction, createVerdict, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const arena = await cluster.createPrincipal("arena", "write:arena/");
  const shop = await cluster.createPrincipal("shop", "write:shop/");
  const transaction = new Transaction();
  await Promise.all(
    Array.from({ length: 64 }, async (_, index) => {
      const key = `shop/catalog/${index}`;
      transaction.add(key, 1);
      await shop.write(new Transaction().put(key, new Uint8Array(isControl ? 8 : 65536)));
    }),
  );
  const doomed = await arena.delegate("first", { keys: ["arena/1"], executor: "executor-1" });
  const healthy = await arena.delegate("second", { keys: ["arena/2"], executor: "executor-2" });
  await (
    await doomed.apply(new Transaction().add("arena/1", 1))
  ).committed;

  let [isRunning, longestPauseMs] = [true, 0];
  for (let worker = 0; worker < 1500; worker++) {
    (async () => {
      while (isRunning) await shop.write(transaction).catch(() => sleep(100));
    })();
  }
  (async () => {
    for (; isRunning; await sleep(100)) {
      const start = Date.now();
      await healthy.apply(new Transaction().add("arena/2", 1));
      longestPauseMs = Math.max(longestPauseMs, Date.now() - start);
    }
  })();
  await sleep(6000);

  const [start, startHeight] = [Date.now(), (await cluster.getJson("/v1/status")).height];
  process.kill(cluster.getNode("executor-1").pid, "SIGKILL");
  const isLocked = async () =>
    (await cluster.getJson("/v1/records?key=arena/1&min_height=0")).records?.[0].delegation !==
    null;
  while ((await isLocked()) && Date.now() - start < 120_000) await sleep(100);
  const [lockedMs, blockCount] = [
    Date.now() - start,
    (await cluster.getJson("/v1/status")).height - startHeight,
  ];
  isRunning = false;
  const summary = `the records stayed locked for ${lockedMs} ms after the kill, at ${Math.round(lockedMs / blockCount)} ms per block; a match on the other executor paused for up to ${longestPauseMs} ms`;
  console.log(summary);
  return createVerdict(lockedMs > 15_000 ? [summary] : [], "the records were writable within 15 s");
});
