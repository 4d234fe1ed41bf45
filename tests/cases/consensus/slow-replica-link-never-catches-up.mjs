/**
 * A replica behind a lossless link of 4 Mbit/s needs 6.3 s for one block of 3 MB. On an otherwise
 * idle chain it must then serve reads again. With --control the same bytes are spread over five blocks,
 * 2 s apart.
 */
import { randomBytes } from "node:crypto";
import {
  Cluster,
  fetchJson,
  getTime,
  hasFlag,
  reportVerdict,
  sleep,
  Transaction,
} from "../support/bridge-cluster.mjs";
import { getLedgerHeight } from "../support/bridge-matches.mjs";

const cluster = await Cluster.start({
  executorCount: 1,
  replicaCount: 1,
  maxSendBufferBytes: 65536,
});
const [client, replica] = [cluster.createClient(), cluster.ledgerNodes.at(-1)];
cluster.limitRate(replica, "in", 4000, 5000);
await client.write(new Transaction().put("start", "1"));
const burstCount = hasFlag("control") ? 5 : 1;
for (let burst = 0; burst < burstCount; burst++) {
  await Promise.all(
    Array.from({ length: 50 / burstCount }, (_, index) =>
      client.write(new Transaction().put(`${burst}/${index}`, randomBytes(60000))),
    ),
  );
  await sleep(2000);
}
const startTime = getTime();
let answer;
while (!answer && getTime() < startTime + 60)
  answer = await sleep(200).then(() => fetchJson(`${replica.http}/v1/records?key=start`, 7000));
const { height } = await fetchJson(`${replica.http}/v1/status`, 7000);
reportVerdict(
  Boolean(answer),
  `after ${(getTime() - startTime).toFixed(1)} s the replica is at height ${height} of ${await getLedgerHeight(cluster)}, and has received ${(cluster.getLinkBytes(replica, "in") / 1e6).toFixed(0)} MB`,
);
