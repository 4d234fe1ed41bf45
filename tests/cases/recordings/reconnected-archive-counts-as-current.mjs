// RCD-1, CLI-3: an archive is safe to stop only if another is current.
//
// 1. archive-2 is paused, as by an outage of its network, and is not restarted. Meanwhile 30 MB of matches are recorded
//    on archive-1, and the executor restarts.
// 2. archive-2 continues, and copies those recordings at 16 Mbit/s. With --control it is restarted instead.
// 3. The operator waits with `status --wait-until-safe archive-1`, and replaces that disk. All recordings must be readable.
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import { Transaction, isControl, log, runCase, runShell, waitUntil } from "../support/case.mjs";
import { readFrames, startArchiveCluster } from "../support/recordings.mjs";

const [MATCH_COUNT, TRANSACTION_COUNT, VALUE_BYTES] = [10, 300, 10_000];

await runCase({ timeoutMs: 300_000, ignoresRejections: true }, async () => {
  const options = { executorCount: 1, archiveCount: 2, mtu: 1500 };
  const { cluster, client } = await startArchiveCluster(options);
  const [first, second] = cluster.archives;
  const lacksRecordings = async () => (await cluster.getStatus(second)).archive.lacks_recordings;
  await waitUntil("archive-2 is current", 30_000, async () => !(await lacksRecordings()));
  cluster.signalNode(second, "SIGSTOP");
  const names = Array.from({ length: MATCH_COUNT }, (_, index) => `match-${index}`);
  const playMatch = async (name) => {
    const game = await client.delegate(name, { keys: [name], record: true });
    for (let index = 1; index < TRANSACTION_COUNT; index++)
      await game.apply(new Transaction().put(name, randomBytes(VALUE_BYTES)));
    await game.finish(new Transaction().put(name, "ended"));
  };
  await Promise.all(names.map(playMatch));
  const listFailures = async () => {
    const reads = await Promise.all(names.map((name) => readFrames(client, name, {}, 90_000)));
    return reads.filter(({ frames }) => frames.length <= TRANSACTION_COUNT);
  };
  if ((await listFailures()).length > 0) throw new Error("a recording is incomplete at first");
  await cluster.stopNode(cluster.executors[0], "SIGTERM");
  await cluster.startNodes(cluster.executors);

  runShell(`
    tc qdisc add dev lo root handle 1: htb
    tc class add dev lo parent 1: classid 1:1 htb rate 16mbit
    tc filter add dev lo parent 1: protocol ip u32 match ip sport ${first.clientPort} 0xffff flowid 1:1`);
  if (isControl) {
    await cluster.stopNode(second);
    cluster.startNode(second);
  } else cluster.signalNode(second, "SIGCONT");
  log("archive-2 is back");
  await cluster.runCommand("admin", "status", "--wait-until-safe", first.name, "--timeout", "120s");
  log("archive-1 is safe to stop; lacks_recordings of archive-2:", await lacksRecordings());
  await cluster.stopNode(first, "SIGTERM");
  fs.rmSync(first.data_dir, { recursive: true });
  runShell("tc qdisc del dev lo root");
  await cluster.startNodes([first]);
  const failures = await listFailures();
  return {
    hasPassed: failures.length === 0,
    message: `${failures.length} of ${MATCH_COUNT} recordings are lost: ${failures[0]?.result ?? "ok"}`,
  };
});
