// Three voters lose the synced end of their logs while the other two are down, so the ledger stays down, and each of the three
// has an empty quarantine/. The operator removes those directories. `recovery-pending` must still record the loss, as
// docs/guides/operations.md says. --control keeps the directories.
import fs from "node:fs";
import {
  Transaction,
  isControl,
  log,
  pollUntil,
  runCase,
  sleep,
  waitUntil,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { requestJson } from "../support/http.mjs";

const VALUE = "the committed value";

await runCase(async () => {
  const cluster = await Cluster.create({ executorCount: 1, mtu: 1500 });
  const corruptNodes = cluster.voters.slice(0, 3);
  await cluster.startNodes(cluster.voters);
  const client = await cluster.connect();
  await client.write(new Transaction().put("wallet/ann", "first"));
  await sleep(1000);
  for (const node of cluster.voters.slice(3)) await cluster.stopNode(node, "SIGTERM");
  await client.write(new Transaction().put("wallet/ann", VALUE));
  await Promise.all(corruptNodes.map((node) => cluster.stopNode(node)));
  for (const { data_dir: directory } of corruptNodes) {
    const segments = fs.readdirSync(directory).filter((name) => name.endsWith(".log"));
    const path = `${directory}/${segments.sort().at(-1)}`;
    const bytes = fs.readFileSync(path);
    fs.writeFileSync(path, bytes.fill(0, bytes.lastIndexOf(VALUE)));
  }

  const readRecord = () => requestJson(`${cluster.voters[4].http}/v1/records?key=wallet/ann`, 7000);
  cluster.voters.forEach((node) => cluster.startNode(node));
  await waitUntil("quarantine/", 20000, () =>
    corruptNodes.every((node) => fs.existsSync(`${node.data_dir}/quarantine`)),
  );
  await sleep(3000);
  const refusal = await readRecord();
  if (refusal.status === 200) throw new Error("the ledger continued before the removal");
  log(JSON.stringify(refusal.body));
  for (const node of corruptNodes) {
    await cluster.stopNode(node, "SIGTERM");
    if (!isControl) fs.rmdirSync(`${node.data_dir}/quarantine`);
    if (!fs.existsSync(`${node.data_dir}/recovery-pending`)) throw new Error("no marker");
    cluster.startNode(node);
  }
  let response;
  await pollUntil(15000, async () => (response = await readRecord()).status === 200);
  if (response.status !== 200) return { hasPassed: true, message: "the ledger stays down" };
  const value = Buffer.from(response.body.records[0].value, "base64").toString();
  return {
    hasPassed: value === VALUE,
    message: `wallet/ann was committed as "${VALUE}", and a linearizable read gives "${value}"`,
  };
});
