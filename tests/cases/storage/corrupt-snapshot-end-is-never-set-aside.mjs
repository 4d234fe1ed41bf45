// A node whose snapshot is corrupt must exit at most once, and set that file aside at its next start.
// The leader's snapshot loses its last byte, and a voter with an empty disk then needs the leader's state.
// `--control` inverts a bit in the middle of the file instead.
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import { Transaction, isControl, log, pollUntil, runCase, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.create({
    executorCount: 1,
    snapshotIntervalBytes: 1 << 20,
    mtu: 1500,
  });
  await cluster.startNodes(cluster.voters);
  const client = await cluster.connect();
  await Promise.all(
    Array.from({ length: 30 }, (_, index) =>
      client.write(new Transaction().put(`record/${index}`, randomBytes(60000))),
    ),
  );
  await waitUntil("snapshots", 40000, () =>
    cluster.voters.every((node) => fs.existsSync(`${node.data_dir}/snapshot`)),
  );
  const [node, emptyNode] = cluster.voters;
  const restartNode = async (target) => {
    if (cluster.isRunning(target)) await cluster.stopNode(target);
    await cluster.startNodes([target]);
  };
  // A restart drops the entries before the snapshot.
  await restartNode(node);
  const file = `${node.data_dir}/snapshot`;
  const bytes = fs.readFileSync(file);
  if (isControl) bytes[bytes.length >> 1] ^= 1;
  fs.writeFileSync(file, isControl ? bytes : bytes.subarray(0, -1));
  let exitCount = 0;
  for (let round = 0; round < 3; round += 1) {
    await cluster.tryCommand("admin", "transfer-leadership", "--to", node.name);
    await waitUntil(
      `the leadership of ${node.name}`,
      10000,
      async () => (await cluster.findLeader(300)) === node,
    );
    await cluster.stopNode(emptyNode);
    fs.rmSync(emptyNode.data_dir, { recursive: true });
    await restartNode(emptyNode);
    if (!(await pollUntil(1000, () => !cluster.isRunning(node)))) break;
    exitCount += 1;
    log(fs.readFileSync(node.log, "utf8").trim().split("\n").at(-1));
    await restartNode(node);
    log(`after its restart, ${node.name} has ${fs.readdirSync(node.data_dir)}`);
  }
  await restartNode(node);
  const isSetAside = fs.existsSync(`${node.data_dir}/damaged`);
  return {
    hasPassed: exitCount <= 1 && isSetAside,
    message: `${node.name} exited ${exitCount} time(s) for one corrupt snapshot, which is ${isSetAside ? "" : "not "}set aside`,
  };
});
