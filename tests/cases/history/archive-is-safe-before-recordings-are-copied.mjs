// An operator replaces the disks of both archives in turn, and waits with `status --wait-until-safe` before the second.
// The new archive gets 16 Mbit/s from the old one, which has 30 MB of recordings of ended matches. All must be
// readable afterwards. `--control` also waits until the new archive's status no longer has `lacks_recordings`.
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import {
  Transaction,
  describeResult,
  isControl,
  log,
  runCase,
  runShell,
  settle,
  waitUntil,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const [MATCH_COUNT, TRANSACTION_COUNT, VALUE_BYTES] = [10, 300, 10_000];

await runCase({ timeoutMs: 300_000 }, async () => {
  const cluster = await Cluster.create({ executorCount: 1, archiveCount: 2, mtu: 1500 });
  await cluster.startNodes();
  const [first, second] = cluster.archives;
  const client = await cluster.connect();
  const names = Array.from({ length: MATCH_COUNT }, (_, index) => `match-${index}`);
  const playMatch = async (name) => {
    const game = await client.delegate(name, { keys: [name], record: true });
    for (let index = 1; index < TRANSACTION_COUNT; index++)
      await game.apply(new Transaction().put(name, randomBytes(VALUE_BYTES)));
    await game.finish(new Transaction().put(name, "ended"));
  };
  await Promise.all(names.map(playMatch));
  const readRecording = async (name) => {
    let lastSequence,
      missedCount = 0;
    for await (const frame of client.readRecording(name)) {
      lastSequence = frame.sequence;
      missedCount += Number(frame.missedCount ?? 0);
    }
    if (lastSequence < TRANSACTION_COUNT || missedCount > 0)
      throw new Error(`${name} ends at ${lastSequence}, and lacks ${missedCount} transactions`);
  };
  await Promise.all(names.map(readRecording));
  await cluster.stopNode(cluster.executors[0], "SIGTERM");

  const replaceDisk = async (archive) => {
    await cluster.stopNode(archive, "SIGTERM");
    fs.rmSync(archive.data_dir, { recursive: true });
    cluster.startNode(archive);
  };
  runShell(`
    tc qdisc add dev lo root handle 1: htb
    tc class add dev lo parent 1: classid 1:1 htb rate 16mbit
    tc filter add dev lo parent 1: protocol ip u32 match ip sport ${second.clientPort} 0xffff flowid 1:1`);
  await replaceDisk(first);
  await cluster.waitUntilReady([first]);
  const lacksRecordings = async () => (await cluster.getStatus(first)).archive.lacks_recordings;
  if (isControl) await waitUntil("the copy", 120_000, async () => !(await lacksRecordings()));
  await cluster.runCommand(
    "admin",
    "status",
    "--wait-until-safe",
    second.name,
    "--timeout",
    "120s",
  );
  log(
    `${second.name} is safe to stop; lacks_recordings of ${first.name}:`,
    await lacksRecordings(),
  );
  await replaceDisk(second);
  runShell("tc qdisc del dev lo root");
  await cluster.waitUntilReady([second]);

  const results = await Promise.all(names.map((name) => settle(readRecording(name), 80_000)));
  const failures = results.filter((result) => !("value" in result));
  return {
    hasPassed: failures.length === 0,
    message: `${failures.length} of ${MATCH_COUNT} recordings are lost: ${describeResult(failures[0] ?? {})}`,
  };
});
