// QUO-9: a voter needs at most twice `max_state_bytes` of memory. The limit is 64 MiB, and four writers replace
// 8 records of 60 kB each 100 times, so the state stays below 2 MB. --control uses a limit of 512 MiB.
import { randomBytes } from "node:crypto";
import * as fs from "node:fs";
import { Transaction, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const limitMib = isControl ? 512 : 64;
  const cluster = await Cluster.create({ executorCount: 1, genesis: {} });
  await cluster.startNodes();
  await cluster.runCommand("admin", "quota", "--chain", `${limitMib}MiB`);
  const client = await cluster.connect({ timeoutMs: 90000 });
  const writeRecords = async (writer) => {
    for (let round = 0; round < 100; round++) {
      const transaction = new Transaction();
      for (let index = 0; index < 8; index++)
        transaction.put(`record/${writer}/${index}`, randomBytes(60_000));
      await client.write(transaction);
    }
  };
  await Promise.all([0, 1, 2, 3].map(writeRecords));
  const peaks = cluster.voters.map(
    ({ child }) =>
      /VmHWM:\s+(\d+)/.exec(fs.readFileSync(`/proc/${child.pid}/status`, "utf8"))[1] >> 10,
  );
  return {
    hasPassed: Math.max(...peaks) <= 2 * limitMib,
    message: `peak MiB of the voters: ${peaks}, at max_state_bytes = ${limitMib} MiB`,
  };
});
