// P5: one of two executors of `--per-core` dies while the host can start no process (RLIMIT_NPROC, for 2 s).
// The other executor is healthy, and must lose nothing. `--control` leaves the limit alone.
import fs from "node:fs";
import { BINARY, isControl, log, runCase, runShell, sleep, waitUntil } from "../support/case.mjs";
import { Cluster, replaceInFile } from "../support/cluster.mjs";
import { describeMatch, finishAndCheck, startMatch } from "../support/host-faults.mjs";

await runCase(async () => {
  const cluster = await Cluster.create({ executorCount: 1, mtu: 1500 });
  const [node] = cluster.executors;
  // RLIMIT_NPROC does not apply to root.
  const asUser = `setpriv --reuid ${100000 + process.pid} --regid ${node.groupId} --clear-groups`;
  replaceInFile(node.config, /^http_listen = .*/m, 'http_listen = "127.0.0.1:7300"');
  node.http = "http://127.0.0.1:7300";
  fs.copyFileSync(BINARY, `${cluster.directory}/leasehold`);
  runShell(`chown -R ${100000 + process.pid} ${cluster.directory}`);
  node.command = [
    ...asUser.split(" "),
    `${cluster.directory}/leasehold`,
    ...node.command.slice(1),
    "--per-core",
    "2",
  ];
  await cluster.startNodes();
  const client = await cluster.connect();
  await waitUntil(
    "two leases",
    20000,
    async () =>
      (await client.listLeases()).filter((lease) => lease.executor !== node.name).length === 2,
  );
  const [survivorName] = (await client.listLeases())
    .map((lease) => lease.executor)
    .filter((name) => name !== node.name)
    .sort();
  const match = await startMatch(client, "match", {
    executor: survivorName,
    checkpointIntervalMs: 10000,
  });
  await sleep(3000);
  const { pid } = node.child;
  const childIds = fs
    .readFileSync(`/proc/${pid}/task/${pid}/children`, "utf8")
    .trim()
    .split(" ")
    .map(Number);
  const victimId = childIds.find((id) =>
    fs.readFileSync(`/proc/${id}/cmdline`, "utf8").includes("--instance=2"),
  );
  if (!isControl) runShell(`${asUser} prlimit --pid ${pid} --nproc=1:`);
  process.kill(victimId, "SIGKILL");
  await sleep(2000);
  if (cluster.isRunning(node)) runShell(`${asUser} prlimit --pid ${pid} --nproc=1000:`);
  log(fs.readFileSync(node.log, "utf8").trim().split("\n").slice(-2).join("\n"));
  await sleep(8000);
  return {
    hasPassed: await finishAndCheck(client, match),
    message: `the match on ${survivorName}: ${describeMatch(match)}`,
  };
});
