// Each credit copies and hashes its whole target, and is charged as one item. Writes with 1,023
// credits to one 64 KiB record therefore slow the blocks, and with them the revert.
// With --control, the target has 8 bytes.
import { Transaction, createVerdict, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  await client.write(
    new Transaction().add("wallet", 1e12).put("guild", new Uint8Array(isControl ? 8 : 65_536)),
  );
  const owner = await cluster.connect();
  await owner.delegate("match/1", { keys: ["item"] });
  const { executor } = await owner.getDelegation("match/1");
  const credits = Array.from({ length: 1023 }).reduce(
    (it) => it.credit("wallet", "guild", 1),
    new Transaction(),
  );
  let isRunning = true;
  for (let index = 0; index < 100; index++) {
    (async () => {
      for (let count = 0; isRunning && count < 200; count++)
        await client.write(credits).catch(() => {});
    })();
  }
  await sleep(3000);
  const [startMs, startHeight] = [Date.now(), await owner.getHeight()];
  cluster.signalNode(executor, "SIGKILL");
  const killMs = Date.now();
  const { height } = await owner.waitUntilWritable(["item"], 120_000);
  const elapsedMs = Date.now() - killMs;
  isRunning = false;
  owner.close();
  console.log(
    `${height - startHeight} blocks in ${Date.now() - startMs} ms; writable after ${elapsedMs} ms`,
  );
  return createVerdict(
    elapsedMs <= 15_000 ? [] : [`the records were writable after ${elapsedMs} ms`],
    "the records are writable within 15 s",
  );
});
