// While the leader's syncs block, the other four voters commit blocks. Two of them then
// restart, one after the other, with intact disks. They must rejoin, and the chain must continue.
// `--control` blocks the syncs of a follower instead.
import fs from "node:fs";
import { isControl, log, pollUntil, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { enableDiskFaults } from "../support/disk-faults.mjs";
import { requestJson } from "../support/http.mjs";

await runCase(async () => {
  const cluster = await Cluster.create({ executorCount: 1, mtu: 1500 });
  enableDiskFaults(cluster);
  await cluster.startNodes();
  const leader = await cluster.waitForLeader();
  const followers = cluster.voters.filter((node) => node !== leader);
  const stalledNode = isControl ? followers[3] : leader;
  fs.writeFileSync(`${stalledNode.faultDirectory}/stall`, "");
  await sleep(5000);
  log(
    `the syncs of ${stalledNode.name} block:`,
    (await cluster.tryCommand("client", "put", "key", "1")).output,
  );
  const missingNames = [];
  for (const node of followers.slice(0, 2)) {
    const safety = await cluster.tryCommand(
      "admin",
      "status",
      "--wait-until-safe",
      node.name,
      "--timeout",
      "3s",
    );
    log(
      `restarting ${node.name}, for which \`status --wait-until-safe\` exits with ${safety.exitCode}`,
    );
    await cluster.stopNode(node);
    cluster.startNode(node);
    if (await pollUntil(20000, () => cluster.isReady(node))) continue;
    missingNames.push(node.name);
    log(
      `/readyz of ${node.name} after 20 s:`,
      JSON.stringify(await requestJson(`${node.http}/readyz`)),
    );
  }
  log(await cluster.describeNodes());
  const write = await cluster.tryCommand("client", "put", "key", "2", "--timeout", "30s");
  log(write.output);
  log(await cluster.describeNodes());
  if (write.exitCode === 0 && missingNames.length === 0)
    return { hasPassed: true, message: "both voters rejoined, and a write committed" };
  return {
    hasPassed: false,
    message: `[${missingNames}] did not rejoin, and the write exited with ${write.exitCode}, although four connected voters have healthy disks`,
  };
});
