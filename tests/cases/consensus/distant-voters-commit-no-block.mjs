// A delay between the voters slows the blocks down, but does not stop them.
// 1. Every packet between two voters takes 400 ms, and none is lost.
// 2. 15 s later, which covers an election, three writes in turn must commit within 30 s.
// --delay-ms sets another delay. --control uses 250 ms.
import {
  Transaction,
  describeResult,
  getOption,
  isControl,
  runCase,
  settle,
  sleep,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { startShaper } from "../support/shaper.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 0, bridge: true });
  const delayMs = isControl ? 250 : getOption("delay-ms", 400);
  const shapeLinks = await startShaper(cluster);
  const client = cluster.bridge.createClient();
  shapeLinks(cluster.voters, cluster.voters, { delayMs });
  await sleep(15_000);
  const writeRecords = async () => {
    for (const key of ["a", "b", "c"]) await client.write(new Transaction().add(key, 1));
    return "committed";
  };
  const result = await settle(writeRecords(), 30_000);
  return {
    hasPassed: "value" in result,
    message: `the writes, with ${delayMs} ms between the voters: ${describeResult(result)}`,
  };
});
