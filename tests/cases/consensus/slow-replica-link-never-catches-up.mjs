/**
 * A replica behind a lossless link of 4 Mbit/s needs 6.3 s for one block of 3 MB. On an otherwise
 * idle chain it must then serve reads again. With --control the same bytes are spread over five blocks,
 * 2 s apart.
 */
import { randomBytes } from "node:crypto";
import { Transaction, getTime, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { fetchJson } from "../support/http.mjs";
import { getLedgerHeight } from "../support/bridge-matches.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({
    executorCount: 1,
    replicaCount: 1,
    bridge: { maxSendBufferBytes: 65536 },
  });
  const [client, replica] = [cluster.bridge.createClient(), cluster.ledgerNodes.at(-1)];
  cluster.bridge.limitRate(replica, "in", 4000, 5000);
  await client.write(new Transaction().put("start", "1"));
  const burstCount = isControl ? 5 : 1;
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
  return {
    hasPassed: Boolean(answer),
    message: `after ${(getTime() - startTime).toFixed(1)} s the replica is at height ${height} of ${await getLedgerHeight(cluster)}, and has received ${(cluster.bridge.getLinkBytes(replica, "in") / 1e6).toFixed(0)} MB`,
  };
});
