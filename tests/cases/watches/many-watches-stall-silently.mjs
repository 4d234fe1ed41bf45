// Each of WATCH_COUNT watches of one client must deliver blocks or report an error.
// `--control` opens 1,000 watches, which one connection allows.
import { isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const watchCount = isControl ? 1000 : Number(process.env.WATCH_COUNT ?? 6000);
  const cluster = await Cluster.create({ executorCount: 1, genesis: {} });
  await cluster.startNodes();
  const client = await cluster.connect();
  const { height } = await client.read(["wallet/0"]);
  const watches = Array.from({ length: watchCount }, () => ({ blockCount: 0 }));
  watches.forEach(async (watch, index) => {
    try {
      const blocks = client.watch({ prefix: `match/${index}/` }, height)[Symbol.asyncIterator]();
      while (!(await blocks.next()).done) watch.blockCount++;
    } catch (error) {
      watch.error = error.code;
    }
  });
  await sleep(45000);
  const countWatches = (predicate) => watches.filter(predicate).length;
  const silentCount = countWatches((it) => !it.error && it.blockCount === 0);
  return {
    hasPassed: silentCount === 0,
    message: `after 45 s, ${silentCount} of ${watchCount} watches have no block and no error; ${countWatches((it) => it.blockCount > 80)} are current; ${countWatches((it) => it.error)} failed (${[...new Set(watches.map((it) => it.error))].join(" ").trim()})`,
  };
});
