// The syncs of three voters take 200 ms. They acknowledge a write that the two others lack, and lose power, which restores
// the earlier `sync-mark`. One bit of the entry is then inverted in each log, and with --all-files wherever it is stored.
// The ledger must stay down or keep the write. With --control no bit is inverted, and it must keep the write.
import fs from "node:fs";
import { Transaction, isControl, pollUntil, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { enableDiskFaults } from "../support/disk-faults.mjs";
import { requestJson } from "../support/http.mjs";

// A sector's end can split the value, but not both of its halves.
const HALF_VALUE = "a committed value";
const VALUE = HALF_VALUE.repeat(2);
const corruptsAllFiles = process.argv.includes("--all-files");

await runCase(async () => {
  const cluster = await Cluster.create({ executorCount: 1, mtu: 1500 });
  enableDiskFaults(cluster);
  const slowNodes = cluster.voters.slice(0, 3);
  for (const node of slowNodes) node.environment.DISK_DELAY_MS = "200";
  await cluster.startNodes(cluster.voters);
  const client = await cluster.connect();
  for (const node of slowNodes) fs.writeFileSync(`${node.faultDirectory}/delay`, "");
  for (const node of cluster.voters.slice(3)) await cluster.stopNode(node, "SIGTERM");
  for (let count = 0; count < 8; count++)
    await client.write(new Transaction().put("wallet/ann", `value ${count}`));

  // A slow disk does not sync the mark before an acknowledgement.
  const marks = slowNodes.map((node) => fs.readFileSync(`${node.data_dir}/sync-mark`));
  await client.write(new Transaction().put("wallet/ann", VALUE));
  await Promise.all(slowNodes.map((node) => cluster.stopNode(node)));

  for (const [index, node] of slowNodes.entries()) {
    fs.rmSync(`${node.faultDirectory}/delay`);
    fs.writeFileSync(`${node.data_dir}/sync-mark`, marks[index]);
    for (const name of isControl ? [] : fs.readdirSync(node.data_dir)) {
      if (!name.endsWith(".log") && !(corruptsAllFiles && name === "tail-copy")) continue;
      const bytes = fs.readFileSync(`${node.data_dir}/${name}`);
      const offset = bytes.lastIndexOf(HALF_VALUE);
      if (offset < 0) continue;
      bytes[offset] ^= 1;
      fs.writeFileSync(`${node.data_dir}/${name}`, bytes);
    }
  }
  cluster.voters.forEach((node) => cluster.startNode(node));
  const url = `${cluster.voters[4].http}/v1/records?key=wallet/ann`;
  let response;
  await pollUntil(15000, async () => (response = await requestJson(url, 7000)).status === 200);
  if (response.status !== 200)
    return {
      hasPassed: !isControl,
      message: `the ledger stays down: ${JSON.stringify(response.body)}`,
    };
  const value = Buffer.from(response.body.records[0].value, "base64").toString();
  return {
    hasPassed: value === VALUE,
    message: `wallet/ann was committed as "${VALUE}", and a linearizable read gives "${value}"`,
  };
});
