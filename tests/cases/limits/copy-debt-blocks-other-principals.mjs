// P4: a dead executor's records are writable within 15 s, also under overload.
// At a `max_state_bytes` of 512 MiB, five other principals each send one write that adds 1 to 1,024 own records of 65 kB.
// An executor is then killed, and its match's owner writes a record of 8 bytes. --control keeps the default limit.
import { Transaction, createVerdict, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const PRINCIPAL_COUNT = Number(process.env.PRINCIPAL_COUNT ?? 5);

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const arena = await cluster.createPrincipal("arena", "write:arena/");
  const shops = await Promise.all(
    Array.from({ length: PRINCIPAL_COUNT }, (_, index) =>
      cluster.createPrincipal(`shop-${index}`, "write:shop/"),
    ),
  );
  const additions = shops.map(() => new Transaction());
  const createRecords = async (shop, shopIndex) => {
    const createBatch = (_, batch) => {
      const puts = new Transaction();
      for (let index = 0; index < 8; index++) {
        const key = `shop/${shopIndex}/${batch}/${index}`;
        additions[shopIndex].add(key, 1);
        puts.put(key, new Uint8Array(65000));
      }
      return puts;
    };
    const batches = Array.from({ length: 128 }, createBatch);
    const writeBatches = async () => {
      while (batches.length > 0) await shop.write(batches.pop());
    };
    await Promise.all(Array.from({ length: 4 }, writeBatches));
  };
  await Promise.all(shops.map(createRecords));
  if (!isControl) await cluster.runCommand("admin", "quota", "--chain", "512MiB");
  await arena.delegate("match", { keys: ["arena/1"], executor: "executor-1" });
  await sleep(3000);
  shops.forEach((shop, index) => shop.write(additions[index]).catch(() => {}));
  await sleep(1500);
  const startTime = Date.now();
  process.kill(cluster.getNode("executor-1").pid, "SIGKILL");
  const errorCodes = new Set();
  for (; Date.now() - startTime < 60_000; await sleep(200)) {
    const write = arena.write(new Transaction().add("arena/1", 1));
    if (await write.catch((error) => void errorCodes.add(error.code))) break;
  }
  const elapsedMs = Date.now() - startTime;
  const summary = `the first write succeeded ${elapsedMs} ms after the kill, after the errors [${[...errorCodes]}]`;
  console.log(summary);
  return createVerdict(elapsedMs > 15_000 ? [summary] : [], "the record was writable within 15 s");
});
