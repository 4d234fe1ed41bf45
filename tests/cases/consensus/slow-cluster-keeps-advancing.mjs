// The chain must advance with `--mbit` (5) Mbit/s into each voter, round trips of `--round-trip-ms` (400) and
// syncs of `--sync-ms` (1500): at its start, with a burst of 2 MB, after the leader's death, and after a restart of all.
// No node may be ready once three disks have stalled. It takes 2 minutes. `--control` omits the delays.
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import fs from "node:fs";
import net from "node:net";
import {
  Transaction,
  getOption,
  isControl,
  log,
  pollUntil,
  runCase,
  sleep,
} from "../support/case.mjs";
import { Cluster, replaceInFile } from "../support/cluster.mjs";
import { enableDiskFaults } from "../support/disk-faults.mjs";
import { requestJson } from "../support/http.mjs";
import { SharedLink, startSharedProxy } from "../support/proxies.mjs";

const TIMEOUT_MS = 120000;

async function startDelayingProxy(targetPort, delayMs) {
  const server = net.createServer({ noDelay: true }, (source) => {
    const target = net.connect({ port: targetPort, host: "127.0.0.1", noDelay: true });
    for (const [input, output] of [
      [source, target],
      [target, source],
    ]) {
      input.on("data", (chunk) => setTimeout(() => output.write(chunk), delayMs));
      input.on("close", () => setTimeout(() => output.destroy(), delayMs));
      input.on("error", () => {});
    }
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return server.address().port;
}

await runCase(async () => {
  process.env.DISK_DELAY_MS = isControl ? 0 : getOption("sync-ms", 1500);
  const cluster = await Cluster.create({ executorCount: 1, mtu: 1500 });
  enableDiskFaults(cluster);
  const { voters } = cluster;
  for (const node of voters) {
    fs.writeFileSync(`${node.faultDirectory}/delay`, "");
    const link = new SharedLink();
    link.bitsPerSecond = isControl ? Infinity : getOption("mbit", 5) * 1e6;
    const delayMs = isControl ? 0 : getOption("round-trip-ms", 400) / 2;
    const port = await startDelayingProxy(await startSharedProxy(node.peerPort, link), delayMs);
    for (const other of voters.filter((voter) => voter !== node))
      replaceInFile(other.config, `127.0.0.1:${node.peerPort}"`, `127.0.0.1:${port}"`);
  }
  const isReady = async (node) => (await requestJson(`${node.http}/readyz`, 7000)).status === 200;
  const countReady = async (nodes) =>
    (await Promise.all(nodes.map(isReady))).filter(Boolean).length;
  const failures = [];
  const checkPhase = async (description, check) => {
    const startTime = performance.now();
    if (!(await pollUntil(TIMEOUT_MS, check))) failures.push(description);
    const seconds = ((performance.now() - startTime) / 1000).toFixed(1);
    log(`${description}: ${seconds} s,`, await cluster.describeNodes());
  };

  voters.forEach((node) => cluster.startNode(node));
  await checkPhase("the start", async () => (await countReady(voters)) === voters.length);
  const client = await cluster.connect();
  const writeRecord = (index) =>
    client.write(new Transaction().put(`record/${index}`, randomBytes(60000))).catch(() => false);
  await checkPhase("the burst", async () =>
    (await Promise.all(Array.from({ length: 33 }, (_, index) => writeRecord(index)))).every(
      Boolean,
    ),
  );

  const leader = await cluster.waitForLeader();
  await cluster.stopNode(leader);
  cluster.startNode(leader);
  await checkPhase("a write after the leader's death", () => writeRecord(0));
  await checkPhase("the old leader's return", () => isReady(leader));

  await Promise.all(voters.map((node) => cluster.stopNode(node)));
  voters.forEach((node) => cluster.startNode(node));
  await checkPhase("a write after the restart of all", () => writeRecord(0));

  const stallPaths = voters.slice(2).map((node) => `${node.faultDirectory}/stall`);
  stallPaths.forEach((path) => fs.writeFileSync(path, ""));
  await sleep(5000);
  await checkPhase("the end of readiness", async () => (await countReady(voters)) === 0);
  stallPaths.forEach((path) => fs.rmSync(path));
  await checkPhase("a write after the stall", () => writeRecord(0));
  return {
    hasPassed: failures.length === 0,
    message: failures.length ? `timeouts of ${failures.join(", ")}` : "the chain advanced",
  };
});
