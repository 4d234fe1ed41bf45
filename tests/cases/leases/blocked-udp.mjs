// P4, P5: a firewall drops all UDP. The voters' disks stall for 12 s, and then their syncs take 4.2 s. No healthy
// executor may lose its lease, and each must report that no voter probes it. Then one is killed, and its records
// must be writable within 15 s.
// --control lets UDP pass, so that all five voters probe.
import fs from "node:fs";
import { Transaction, isControl, runCase, sleep, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { enableDiskFaults } from "../support/disk-faults.mjs";
import { setRules } from "../support/firewall.mjs";

await runCase(async () => {
  const cluster = await Cluster.create({ executorCount: 2 });
  enableDiskFaults(cluster);
  for (const voter of cluster.voters) voter.environment.DISK_DELAY_MS = "4200";
  if (!isControl) setRules(["meta l4proto udp drop"]);
  await cluster.startNodes();
  const client = await cluster.connect();
  const names = cluster.executors.map(({ name }) => name);
  for (const name of names) await client.delegate(name, { keys: [name], executor: name });
  const listEnded = async () => {
    const delegations = await Promise.all(names.map((name) => client.getDelegation(name)));
    return names.filter((_, index) => delegations[index].end);
  };
  const listPaths = (name) => cluster.voters.map((voter) => `${voter.faultDirectory}/${name}`);
  listPaths("stall").forEach((path) => fs.writeFileSync(path, ""));
  await sleep(12_000);
  listPaths("stall").forEach((path) => fs.rmSync(path));
  await client.write(new Transaction().put("after-stall", "1"));
  await sleep(2000);
  listPaths("delay").forEach((path) => fs.writeFileSync(path, ""));
  await sleep(15_000);
  const voterCounts = await Promise.all(
    cluster.executors.map((executor) => cluster.getMetric(executor, "probing_voters")),
  );
  const healthyReverts = await listEnded();
  await cluster.stopNode(cluster.executors[0]);
  const killTime = performance.now();
  await waitUntil("the end", 90_000, async () => (await listEnded()).includes(names[0]));
  const seconds = (performance.now() - killTime) / 1000;
  healthyReverts.push(...(await listEnded()).filter((name) => name !== names[0]));
  return {
    hasPassed:
      healthyReverts.length === 0 &&
      seconds <= 15 &&
      voterCounts.every((count) => count === (isControl ? 5 : 0)),
    message: `healthy reverts: [${healthyReverts}]; probing voters: ${voterCounts}; locked for ${seconds.toFixed(1)} s`,
  };
});
