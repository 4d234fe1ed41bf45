// 100 matches of eight 64 KiB records patch one byte of each record every 200 ms. The state is a
// tenth of `max_state_bytes`, so each voter must stay below twice that limit. `--control` sends no patch.
import { randomBytes } from "node:crypto";
import * as fs from "node:fs";
import { Transaction, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const LIMIT_MIB = 512;

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 2, genesis: {} });
  await cluster.startNodes();
  await cluster.runCommand("admin", "quota", "--chain", `${LIMIT_MIB}MiB`);
  const client = await cluster.connect({ timeoutMs: 90000 });
  const matches = await Promise.all(
    Array.from({ length: 100 }, async (_, index) => {
      const keys = Array.from({ length: 8 }, (_, record) => `match/${index}/${record}`);
      const transaction = keys.reduce(
        (it, key) => it.put(key, randomBytes(65000)),
        new Transaction(),
      );
      return {
        keys,
        handle: await client.delegate(`match/${index}`, {
          keys,
          transaction,
          checkpointIntervalMs: 400,
        }),
      };
    }),
  );
  for (let tick = 0; tick < 125; tick++, await sleep(200)) {
    if (isControl) continue;
    await Promise.all(
      matches.map(({ keys, handle }) =>
        handle.apply(
          keys.reduce((it, key) => it.patch(key, 0, Uint8Array.of(tick)), new Transaction()),
        ),
      ),
    );
  }
  console.log(await cluster.runCommand("admin", "quota"));
  const peaks = cluster.voters.map(
    ({ child }) =>
      /VmHWM:\s+(\d+)/.exec(fs.readFileSync(`/proc/${child.pid}/status`, "utf8"))[1] >> 10,
  );
  return {
    hasPassed: Math.max(...peaks) <= 2 * LIMIT_MIB,
    message: `peak MiB of the voters: ${peaks}, at max_state_bytes = ${LIMIT_MIB} MiB`,
  };
});
