// A match writes 500 kB/s, and the link to the archive carries 2 Mbit/s, so the executor keeps exceeding its
// `max_recording_bytes`. A reader must pass each hole 10 s after it appears, while the match is still live.
// With --control the link is slow only until the first hole.
import { randomBytes } from "node:crypto";
import {
  Transaction,
  createVerdict,
  describeResult,
  isControl,
  runCase,
  settle,
  sleep,
  waitUntil,
} from "../support/case.mjs";
import { Cluster, editToml } from "../support/cluster.mjs";
import { limitMarkedPackets, setRules } from "../support/firewall.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({
    executorCount: 1,
    archiveCount: 1,
    genesis: {},
    mtu: 1500,
  });
  const [[executor], [archive]] = [cluster.executors, cluster.archives];
  editToml(executor.config, (config) => (config.max_recording_bytes = 2 << 20));
  await cluster.startNodes();
  const client = await cluster.connect();
  const game = await client.delegate("match", { keys: ["map"], record: true });
  setRules([
    `meta skgid ${executor.groupId} tcp dport ${archive.clientPort} meta priority set 1:1`,
  ]);
  limitMarkedPackets(2);
  setInterval(() => game.apply(new Transaction().put("map", randomBytes(10_000))), 20);
  await waitUntil(
    "the first hole",
    60_000,
    async () => (await cluster.getMetric(executor, "dropped_recording_bytes(?:_total)?")) > 0,
  );
  if (isControl) await sleep(2000).then(() => setRules([]));

  const reader = await cluster.connect();
  let sequence;
  const findHole = async () => {
    for await (const frame of reader.readRecording("match", { follow: true })) {
      sequence = frame.sequence;
      if (frame.missedCount > 0) return;
    }
  };
  const result = await settle(findHole(), 60_000);
  const { committedSequence } = await client.getDelegation("match");
  const message = `the reader is at sequence ${sequence} of ${committedSequence}: ${describeResult(result)}`;
  return createVerdict("value" in result ? [] : [message], message);
});
