// Runs short matches with standbys for DURATION_S (600), and samples the executors' resident memory.
// Fails if the second half grows by over 100 bytes per match. --control uses no standbys.
// The executors return their freed memory, because they would otherwise keep that of each training of a model.
import fs from "node:fs";
import { Transaction, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const DURATION_S = Number(process.env.DURATION_S ?? 600);
Object.assign(process.env, { MIMALLOC_PURGE_DELAY: "0", MIMALLOC_ALLOW_THP: "0" });
await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 3 });
  const client = await cluster.connect();
  const deadline = Date.now() + DURATION_S * 1000;
  let [startedCount, finishedCount, protectedCount] = [0, 0, 0];
  const runMatch = async (name) => {
    const game = await client.delegate(name, { keys: [name], standby: !isControl });
    for (let count = 0; count < 4; count++, await sleep(400))
      await game.apply(new Transaction().put(name, crypto.getRandomValues(new Uint8Array(200))));
    protectedCount += Number(Boolean(game.standby));
    await game.finish(new Transaction().delete(name));
    finishedCount++;
  };
  for (let index = 0; index < 400; index++)
    (async () => {
      while (Date.now() < deadline)
        await runMatch(`match/${startedCount++}`).catch(() => sleep(500));
    })();
  const getKibibytes = ({ pid }) =>
    Number(/RssAnon:\s+(\d+)/.exec(fs.readFileSync(`/proc/${pid}/status`, "utf8"))[1]);
  const samples = [];
  for (let index = 1; index <= 20; index++) {
    await sleep(DURATION_S * 50);
    const sizes = cluster.executors.map(getKibibytes);
    samples.push({ finishedCount, sizes });
    console.log(
      `${(index * DURATION_S) / 20} s: ${finishedCount} matches, ${protectedCount} with a standby, ${sizes} KiB`,
    );
  }
  // A training in progress raises a sample, so each executor counts with its least of five.
  const sumMinimums = (lastIndex) =>
    cluster.executors
      .map((_, index) =>
        samples.slice(lastIndex - 4, lastIndex + 1).map(({ sizes }) => sizes[index]),
      )
      .reduce((sum, sizes) => sum + Math.min(...sizes), 0);
  const growth = Math.round(
    (1024 * (sumMinimums(19) - sumMinimums(9))) /
      (samples[19].finishedCount - samples[9].finishedCount),
  );
  return {
    hasPassed: growth <= 100,
    message: `the executors grew by ${growth} bytes per match in the second half`,
  };
});
