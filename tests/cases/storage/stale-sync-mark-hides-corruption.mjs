#!/usr/bin/env node
// `sync-mark` is not synced, so a power loss returns it to an earlier state. A corrupt record after
// that mark then counts as a torn write, although the synced `published-digest` names a later entry. With three such
// voters and two that lag, the chain silently continues without a committed write instead of staying down.
// `--last-sector` keeps the mark, and zeroes the log's last 4 KiB page. `--control` keeps the mark.
import fs from "node:fs";
import { Transaction, isControl, log, pollUntil, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { requestJson } from "../support/http.mjs";

const VALUE = "the committed value";
const zeroesLastSector = process.argv.includes("--last-sector");

await runCase(async () => {
  const cluster = await Cluster.create({ executorCount: 1, mtu: 1500 });
  const corruptNodes = cluster.voters.slice(0, 3);
  // With -D the voter stays this process's child. The trace shows whether a power loss can undo the mark's last write.
  const getTracePath = (node) => `${cluster.directory}/${node.name}.trace`;
  const commands = corruptNodes.map((node) => node.command);
  for (const node of corruptNodes) {
    node.command = [
      "strace",
      "-D",
      "-f",
      "--seccomp-bpf",
      "-y",
      "-e",
      "trace=fsync,fdatasync",
      "-o",
      getTracePath(node),
      ...node.command,
    ];
  }
  const countMarkSyncs = (node) =>
    fs.readFileSync(getTracePath(node), "utf8").split("/sync-mark>").length - 1;
  await cluster.startNodes(cluster.voters);
  const client = await cluster.connect();
  await client.write(new Transaction().put("wallet/ann", "first"));
  await sleep(1000);
  for (const node of cluster.voters.slice(3)) await cluster.stopNode(node, "SIGTERM");
  const marks = corruptNodes.map((node) => ({
    syncCount: countMarkSyncs(node),
    bytes: fs.readFileSync(`${node.data_dir}/sync-mark`),
  }));
  await client.write(new Transaction().put("wallet/ann", VALUE));
  await sleep(1300);
  await Promise.all(corruptNodes.map((node) => cluster.stopNode(node)));

  for (const [index, node] of corruptNodes.entries()) {
    node.command = commands[index];
    const path = `${node.data_dir}/${fs
      .readdirSync(node.data_dir)
      .filter((name) => name.endsWith(".log"))
      .sort()
      .at(-1)}`;
    const bytes = fs.readFileSync(path);
    const offset = bytes.lastIndexOf(VALUE);
    if (offset < 0) throw new Error(`${path} lacks the value`);
    if (zeroesLastSector) bytes.fill(0, offset - (offset % 4096) || 512);
    else bytes[offset] ^= 1;
    fs.writeFileSync(path, bytes);
    const syncCount = countMarkSyncs(node) - marks[index].syncCount;
    log(`${node.name} has synced its mark ${syncCount} time(s) since before the write`);
    if (!isControl && !zeroesLastSector && syncCount === 0)
      fs.writeFileSync(`${node.data_dir}/sync-mark`, marks[index].bytes);
  }
  cluster.voters.forEach((node) => cluster.startNode(node));
  let response;
  await pollUntil(
    15000,
    async () =>
      (response = await requestJson(`${cluster.voters[4].http}/v1/records?key=wallet/ann`, 7000))
        .status === 200,
  );
  if (response.status !== 200)
    return { hasPassed: true, message: `the ledger stays down: ${JSON.stringify(response.body)}` };
  const value = Buffer.from(response.body.records[0].value, "base64").toString();
  await sleep(5000);
  log(await cluster.describeNodes());
  return {
    hasPassed: value === VALUE,
    message: `wallet/ann was committed as "${VALUE}", and a linearizable read gives "${value}"`,
  };
});
