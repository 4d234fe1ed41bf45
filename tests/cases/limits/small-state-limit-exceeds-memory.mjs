// QUO-9: a voter needs at most twice the chain's limit in memory, for any limit that the ledger accepts. The case
// doubles one from 64 MiB until it is accepted. Eight writers then fill every block with 400 batches of 8 records of
// 60 kB, twice over, and read the old values. --control starts at 4 GiB.
import { randomBytes } from "node:crypto";
import * as fs from "node:fs";
import { Transaction, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 1, genesis: {} });
  await cluster.startNodes();
  let limitMib = isControl ? 4096 : 64;
  const setLimit = () =>
    cluster.tryCommand("admin", "quota", "--chain", `${limitMib}MiB`, "--memory");
  while ((await setLimit()).output.includes("cannot keep")) limitMib *= 2;
  const client = await cluster.connect({ timeoutMs: 90000 });
  const writeRecords = async (writer) => {
    for (let round = 0; round < 100; round++) {
      const transaction = new Transaction();
      const listKeys = (batch) =>
        Array.from({ length: 8 }, (_, index) => `record/${writer}/${batch % 50}/${index}`);
      for (const key of listKeys(round)) transaction.put(key, randomBytes(60_000));
      await Promise.all([client.write(transaction), client.read(listKeys(round + 1))]);
    }
  };
  await Promise.all([0, 1, 2, 3, 4, 5, 6, 7].map(writeRecords));
  const { chain } = await cluster.runJsonCommand("admin", "quota");
  const peaks = cluster.voters.map(
    ({ child }) =>
      /VmHWM:\s+(\d+)/.exec(fs.readFileSync(`/proc/${child.pid}/status`, "utf8"))[1] >> 10,
  );
  return {
    hasPassed:
      chain.memory_limit_bytes === limitMib * 2 ** 20 && Math.max(...peaks) <= 2 * limitMib,
    message: `peak MiB of the voters: ${peaks}, at a limit of ${limitMib} MiB in memory`,
  };
});
