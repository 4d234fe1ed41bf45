// Reading the leader's snapshot, or the newest table of its store, fails with EIO, which is how a bad sector, or a checksum error
// of ZFS or btrfs, appears. A follower's disk is replaced, and it must copy the state from its peers. The
// leader then restarts, and must recover too. `--delete` removes the snapshot instead. `--control` leaves it intact.
import fs from "node:fs";
import {
  Transaction,
  isControl,
  log,
  pollUntil,
  runCase,
  runShell,
  sleep,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { listTables } from "../support/record-store.mjs";

await runCase(async () => {
  const cluster = await Cluster.create({
    executorCount: 1,
    snapshotIntervalBytes: 2 << 20,
    mtu: 1500,
  });
  const [library, linkPath] = [
    `${cluster.directory}/unreadable.so`,
    `${cluster.directory}/unreadable`,
  ];
  runShell(
    `gcc -shared -fPIC -o ${library} ${new URL("unreadable-snapshot.c", import.meta.url).pathname}`,
  );
  cluster.voters.forEach(
    (node) =>
      (node.environment = {
        LD_PRELOAD: library,
        UNREADABLE_FILE: linkPath,
        UNREADABLE_TABLE: `${linkPath}-table`,
      }),
  );
  await cluster.startNodes();
  const client = await cluster.connect();
  const leader = await cluster.waitForLeader();
  const readLog = (node) => fs.readFileSync(node.log, "utf8").trim().split("\n");
  for (let round = 0; round < 30; round++) {
    const transaction = new Transaction();
    for (let index = 0; index < 8; index++)
      transaction.put(`key/${index}`, crypto.getRandomValues(new Uint8Array(60000)));
    await client.write(transaction);
  }
  // Snapshots are at least 40 blocks apart, so one that is due follows within this time.
  await sleep(25000);
  const snapshotPath = `${leader.data_dir}/snapshot`;
  if (!isControl)
    process.argv.includes("--delete")
      ? fs.rmSync(snapshotPath)
      : fs.linkSync(snapshotPath, linkPath);
  if (!isControl) fs.linkSync(listTables(leader).at(-1), `${linkPath}-table`);
  const follower = cluster.voters.find((node) => node !== leader);
  await cluster.stopNode(follower);
  fs.rmSync(follower.data_dir, { recursive: true });
  let exitCount = 0;
  cluster.handleExit = (node) => setTimeout(() => cluster.startNode(node), 1000, (exitCount += 1));
  cluster.startNode(follower);
  const hasFollowerRecovered = Boolean(await pollUntil(45000, () => cluster.isReady(follower)));
  log(await cluster.describeNodes());
  [follower, leader].forEach((node) => log(`the last line of ${node.name}:`, readLog(node).at(-1)));
  await pollUntil(20000, () => cluster.isReady(leader));
  await cluster.stopNode(leader, "SIGTERM");
  cluster.startNode(leader);
  const hasLeaderRecovered = Boolean(await pollUntil(25000, () => cluster.isReady(leader)));
  log(`the last line of ${leader.name}:`, readLog(leader).at(-1));
  return {
    hasPassed: hasFollowerRecovered && hasLeaderRecovered,
    message: JSON.stringify({ hasFollowerRecovered, hasLeaderRecovered, exitCount }),
  };
});
