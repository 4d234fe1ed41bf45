// A voter with an empty disk must catch up under a write load that its link can carry.
// The state has 60 MB, the link 20 Mbit/s (25 s per snapshot), and the load is 2.4 Mbit/s.
// `snapshot_interval_bytes` is 1 MiB, which scales the defaults (256 MiB, a state of 16 GiB) by 1/256.
// `--control` omits the load during the transfer.
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import {
  Transaction,
  getOption,
  isControl,
  log,
  pollUntil,
  runCase,
  sleep,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { describeTraffic, limitDownlink } from "../support/firewall.mjs";
import { listTables } from "../support/record-store.mjs";

await runCase(async () => {
  const cluster = await Cluster.create({
    executorCount: 1,
    snapshotIntervalBytes: 1 << 20,
    mtu: 1500,
  });
  await cluster.startNodes(cluster.voters);
  const client = await cluster.connect();
  const writeRecords = (first, count) =>
    Promise.all(
      Array.from({ length: count }, (_, index) =>
        client.write(new Transaction().put(`record/${first + index}`, randomBytes(60000))),
      ),
    );
  for (let first = 0; first < 1000; first += 50) await writeRecords(first, 50);
  let hasLoad = true;
  (async () => {
    while (hasLoad) await writeRecords(0, 2);
  })().catch((error) => log(error.message));
  const leader = await cluster.waitForLeader();
  const node = cluster.voters.find((voter) => voter !== leader);
  const countStoreBytes = () =>
    listTables(leader).reduce((sum, path) => sum + fs.statSync(path).size, 0);
  await pollUntil(45000, () => countStoreBytes() > 60e6, { retriesErrors: true });
  hasLoad = !isControl;
  await cluster.stopNode(node);
  fs.rmSync(node.data_dir, { recursive: true });
  limitDownlink(cluster, node, getOption("mbit", 20));
  await sleep(500);
  cluster.startNode(node);
  const startTime = performance.now();
  const timer = setInterval(async () => log(await cluster.describeNodes([leader, node])), 15000);
  const isReady = await pollUntil(getOption("timeout-s", 120) * 1000, () => cluster.isReady(node));
  clearInterval(timer);
  log(describeTraffic());
  const fetchCount = fs.readFileSync(node.log, "utf8").split("fetching a snapshot").length - 1;
  const duration = ((performance.now() - startTime) / 1000).toFixed(1);
  return {
    hasPassed: isReady,
    message: `${node.name} is ${isReady ? "" : "not "}ready after ${duration} s and ${fetchCount} snapshot transfers`,
  };
});
