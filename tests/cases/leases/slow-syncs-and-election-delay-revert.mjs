// The voters are ROUND_TRIP_MS (0) apart, and their syncs take SYNC_MS (500). An executor and the leader are killed together.
// The executor's records must be writable within 15 s. --control has no delay.
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import net from "node:net";
import { fileURLToPath } from "node:url";
import { isControl, runCase, sleep, waitUntil } from "../support/case.mjs";
import { Cluster, editToml } from "../support/cluster.mjs";

let delayMs = 0;

/** Returns the address of a proxy that delays each direction by `delayMs`. */
async function startDelayProxy(address) {
  const [host, port] = address.split(":");
  const forwardData = (source, target) => {
    let delivery = Promise.resolve();
    source.on("data", (chunk) => {
      const dueTime = sleep(delayMs);
      delivery = delivery.then(() => dueTime).then(() => target.write(chunk));
    });
    source.on("error", () => {}).on("close", () => delivery.then(() => target.destroy()));
  };
  const server = net.createServer({ noDelay: true }, (source) => {
    const target = net.connect({ host, port, noDelay: true });
    forwardData(source, target);
    forwardData(target, source);
  });
  await once(server.listen(0, host), "listening");
  return `${host}:${server.address().port}`;
}

await runCase({ ignoresRejections: true }, async () => {
  const roundTripMs = isControl ? 0 : Number(process.env.ROUND_TRIP_MS ?? 0);
  const syncMs = isControl ? 0 : Number(process.env.SYNC_MS ?? 500);
  const cluster = await Cluster.create({ executorCount: 1, genesis: {} });
  const library = `${cluster.directory}/disk-faults.so`;
  const source = fileURLToPath(new URL("../support/disk-faults.c", import.meta.url));
  execFileSync("cc", ["-shared", "-fPIC", "-o", library, source]);
  let peers;
  editToml(cluster.voters[0].config, (config) => ({ peers } = config));
  peers = await Promise.all(peers.map(startDelayProxy));
  for (const node of cluster.voters) {
    editToml(node.config, (config) => (config.peers = peers));
    const faults = { DISK_FAULT_DIRECTORY: cluster.directory, DISK_DELAY_MS: `${syncMs}` };
    node.environment = { ...process.env, LD_PRELOAD: library, ...faults };
  }
  await cluster.startNodes();
  const client = await cluster.connect();
  await client.delegate("match", { keys: ["score"], autoRevoke: false });
  delayMs = roundTripMs / 2;
  fs.writeFileSync(`${cluster.directory}/delay`, "");
  await sleep(3000);

  const leader = await cluster.findLeader();
  const observer = cluster.voters.find((node) => node !== leader);
  const getHeight = async () => (await (await fetch(`${observer.http}/v1/status`)).json()).height;
  const [firstHeight, firstTime] = [await getHeight(), Date.now()];
  await sleep(10000);
  const startHeight = await getHeight();
  const blockMs = Math.round((Date.now() - firstTime) / (startHeight - firstHeight));
  const isReturned = async () => {
    const response = await fetch(`${observer.http}/v1/records?key=score&min_height=0`);
    return response.ok && !(await response.json()).records[0].delegation;
  };
  if (await isReturned()) throw new Error("the match ended before the kill");
  const startTime = Date.now();
  await cluster.stopNode(cluster.executors[0], "SIGKILL");
  await cluster.stopNode(leader, "SIGKILL");
  await waitUntil("the revert", 45000, isReturned, { retriesErrors: true }).catch(() => {});
  const seconds = (Date.now() - startTime) / 1000;
  return {
    hasPassed: seconds <= 15,
    message: `with a round trip of ${roundTripMs} ms and syncs of ${syncMs} ms, a block takes ${blockMs} ms, and the records were locked for ${seconds} s and ${(await getHeight()) - startHeight} blocks`,
  };
});
