// Every 9 s, an application patches each of 1,600 records of 64 KB, and a report lists 5,000 small
// wallets to the end. The state is 26% of `max_state_bytes`, and each voter must stay below twice
// that limit. `--control` leaves out the listings.
import { randomBytes } from "node:crypto";
import { Transaction, createVerdict, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const [LIMIT_MIB, RECORD_COUNT, WALLET_COUNT, ROUND_COUNT, ROUND_MS] = [384, 1600, 5000, 7, 9000];

async function writeRecords(client, count, batchSize, addOperation) {
  for (let first = 0; first < count; first += batchSize) {
    const transaction = new Transaction();
    for (let index = first; index < first + batchSize; index++) addOperation(transaction, index);
    await client.write(transaction);
  }
}

async function countWallets(client) {
  let count = 0;
  for await (const page of client.listRecords("wallet/")) count += page.keys.length;
  return count;
}

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  await cluster.runCommand("admin", "quota", "--chain", `${LIMIT_MIB}MiB`);
  const client = await cluster.connect({ timeoutMs: 90_000 });
  await writeRecords(client, WALLET_COUNT, 1000, (it, index) => it.add(`wallet/${index}`, 1));
  const writeWorlds = (addOperation, batchSize) =>
    Promise.all(
      [0, 1, 2, 3].map((part) =>
        writeRecords(client, RECORD_COUNT / 4, batchSize, (it, index) =>
          addOperation(it, `world/${part}/${index}`),
        ),
      ),
    );
  await writeWorlds((it, key) => it.put(key, randomBytes(65_000)), 8);
  const voters = cluster.nodes.filter(({ name }) => name.startsWith("ledger"));
  const listPeaks = () => voters.map(({ name }) => cluster.getPeakMebibytes(name));
  for (let round = 0; round < ROUND_COUNT; round++) {
    const interval = sleep(ROUND_MS);
    if (!isControl && (await countWallets(client)) !== WALLET_COUNT)
      throw new Error("the listing is incomplete");
    await writeWorlds((it, key) => it.patch(key, 0, Uint8Array.of(round)), 100);
    await interval;
    console.log(`round ${round}: peak MiB of the voters: ${listPeaks()}`);
  }
  const peakMib = Math.max(...listPeaks());
  return createVerdict(
    peakMib > 2 * LIMIT_MIB
      ? [`a voter uses ${peakMib} MiB at max_state_bytes = ${LIMIT_MIB} MiB`]
      : [],
    "each voter stays below twice max_state_bytes",
  );
});
