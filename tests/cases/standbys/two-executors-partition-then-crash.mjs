// P6: with two executors, one is cut from the other, and is killed `--delay-ms` (2000) later. Each is the
// primary of five matches. Those of the survivor must not revert. --control kills it without the cut.
import { getOption, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { startMatches, summarizeMatches } from "../support/bridge-matches.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 2, bridge: true });
  const client = cluster.bridge.createClient();
  const startOn = ({ name }) =>
    startMatches(client, {
      prefix: name,
      count: 5,
      valueBytes: 8,
      options: { executor: name, standby: true },
    });
  const matches = (await Promise.all(cluster.executors.map(startOn))).flat();
  const [faulty, healthy] = cluster.executors;
  await sleep(3000);
  if (!isControl) cluster.bridge.dropPackets([faulty], [healthy], "", true);
  await sleep(getOption("delay-ms", 2000));
  await cluster.stopNode(faulty);
  console.log("at the kill:", [
    ...new Set(
      (await client.listDelegations()).map(
        (it) => `${it.name.split("/")[0]}'s matches are on ${it.executor}, standby ${it.standby}`,
      ),
    ),
  ]);
  await sleep(15000);
  const { revertedCount, text } = summarizeMatches(
    matches.filter(({ key }) => isControl || key.startsWith(`${healthy.name}/`)),
  );
  return { hasPassed: revertedCount === 0, message: text };
});
