// The syncs of `sync-mark` block on three voters. If they acknowledge a write meanwhile,
// they lose power, which restores the earlier mark. One bit of the entry is then inverted on each.
// The ledger must stay down or keep the write. With --control the syncs finish, so the marks are kept.
import fs from "node:fs";
import { Transaction, isControl, pollUntil, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { enableDiskFaults } from "../support/disk-faults.mjs";
import { requestJson } from "../support/http.mjs";

const VALUE = "the committed value";

await runCase(async () => {
  const cluster = await Cluster.create({ executorCount: 1, mtu: 1500 });
  enableDiskFaults(cluster);
  const corruptNodes = cluster.voters.slice(0, 3);
  for (const node of corruptNodes) node.environment.DISK_FAULT_FILE = "sync-mark";
  await cluster.startNodes(cluster.voters);
  const client = await cluster.connect();
  await client.write(new Transaction().put("wallet/ann", "first"));
  for (const node of cluster.voters.slice(3)) await cluster.stopNode(node, "SIGTERM");
  // This write waits for any election.
  await client.write(new Transaction().put("wallet/ann", "second"));

  const stallPaths = isControl ? [] : corruptNodes.map((node) => `${node.faultDirectory}/stall`);
  for (const path of stallPaths) fs.writeFileSync(path, "");
  const marks = corruptNodes.map((node) => fs.readFileSync(`${node.data_dir}/sync-mark`));
  const write = client.write(new Transaction().put("wallet/ann", VALUE));
  const isAcknowledged = await Promise.race([write.then(() => true), sleep(10000)]);
  if (!isAcknowledged && !isControl)
    return { hasPassed: true, message: "the acknowledgement waits for the sync of the mark" };
  await write;
  await Promise.all(corruptNodes.map((node) => cluster.stopNode(node)));
  for (const path of stallPaths) fs.rmSync(path);

  for (const [index, node] of corruptNodes.entries()) {
    const segments = fs.readdirSync(node.data_dir).filter((name) => name.endsWith(".log"));
    const path = `${node.data_dir}/${segments.sort().at(-1)}`;
    const bytes = fs.readFileSync(path);
    const offset = bytes.lastIndexOf(VALUE);
    if (offset < 0) throw new Error(`${path} lacks the value`);
    bytes[offset] ^= 1;
    fs.writeFileSync(path, bytes);
    if (!isControl) fs.writeFileSync(`${node.data_dir}/sync-mark`, marks[index]);
  }
  cluster.voters.forEach((node) => cluster.startNode(node));
  const url = `${cluster.voters[4].http}/v1/records?key=wallet/ann`;
  let response;
  await pollUntil(15000, async () => (response = await requestJson(url, 7000)).status === 200);
  if (response.status !== 200)
    return { hasPassed: true, message: `the ledger stays down: ${JSON.stringify(response.body)}` };
  const value = Buffer.from(response.body.records[0].value, "base64").toString();
  return {
    hasPassed: value === VALUE,
    message: `wallet/ann was committed as "${VALUE}", and a linearizable read gives "${value}"`,
  };
});
