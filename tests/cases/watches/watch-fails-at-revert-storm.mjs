// SDK watches that are up to date must deliver the block that reverts an executor's
// matches. WATCHER_COUNT processes watch the matches' prefix, and one watches an unrelated prefix.
// `--control` kills an executor without matches.
import { fork } from "node:child_process";
import * as fs from "node:fs";
import { Transaction, connect, isControl, runCase, sleep, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const MATCH_COUNT = Number(process.env.MATCH_COUNT ?? 20000);
const WATCHER_COUNT = Number(process.env.WATCHER_COUNT ?? 4);
const WATCHES_PER_PROCESS = Number(process.env.WATCHES_PER_PROCESS ?? 3);
const OBSERVATION_MS = 40000;

async function runWatcher(profile, prefix) {
  const client = await connect(profile);
  try {
    const { height } = await client.read(["wallet/0"]);
    for await (const block of client.watch({ prefix }, height))
      process.send({ height: Number(block.height) });
  } catch (error) {
    process.send({ error: `${error.code}: ${error.message}` });
  }
}

if (process.argv[2] === "--watch") {
  await Promise.all(
    Array.from({ length: Number(process.argv[5]) }, () =>
      runWatcher(process.argv[3], process.argv[4]),
    ),
  );
  await sleep(100);
  process.exit(0);
}

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 2, genesis: {} });
  await cluster.startNodes();
  const client = await cluster.connect({ timeoutMs: 60000 });
  let nextIndex = 0;
  await Promise.all(
    Array.from({ length: 800 }, async () => {
      while (nextIndex < MATCH_COUNT) {
        const name = `match/${nextIndex++}`;
        const keys = Array.from({ length: 50 }, (_, index) => `${name}/unit/${index}`);
        const transaction = keys.reduce(
          (it, key) => it.put(key, Buffer.alloc(64, 1)),
          new Transaction(),
        );
        (
          await client.delegate(name, { keys, transaction, executor: cluster.executors[0].name })
        ).close();
      }
    }),
  );
  const watchers = ["wallet/", ...Array(WATCHER_COUNT).fill("match/")].map((prefix, index) => {
    const child = fork(process.argv[1], [
      "--watch",
      cluster.profilePath,
      prefix,
      index ? WATCHES_PER_PROCESS : 1,
    ]);
    const watcher = { prefix, maxSilenceMs: 0 };
    child.on("message", (message) => {
      watcher.maxSilenceMs = Math.max(
        watcher.maxSilenceMs,
        Date.now() - (watcher.time ?? Date.now()),
      );
      Object.assign(watcher, message, { time: Date.now() });
    });
    child.on("exit", (code, signal) => (watcher.error ??= `exit with ${signal ?? code}`));
    return watcher;
  });
  await waitUntil("first blocks", 20000, () => watchers.every((it) => it.height));
  const listPeakMiB = () =>
    cluster.voters.map(
      ({ child }) =>
        /VmHWM:\s+(\d+)/.exec(fs.readFileSync(`/proc/${child.pid}/status`, "utf8"))[1] >> 10,
    );
  console.log(`peak MiB of the voters before: ${listPeakMiB()}`);
  await cluster.stopNode(cluster.executors[isControl ? 1 : 0], "SIGKILL");
  await sleep(OBSERVATION_MS);
  const height = Number((await client.read(["wallet/0"])).height);
  console.log(`peak MiB of the voters after: ${listPeakMiB()}; height ${height}`);
  watchers.forEach(({ time, ...watcher }) => console.log(JSON.stringify(watcher)));
  const failed = watchers.filter((it) => it.error || it.height < height - 10);
  return {
    hasPassed: failed.length === 0,
    message: `${failed.length} of ${watchers.length} watchers failed or stalled`,
  };
});
