// "A standby is on another host if there is one."
// Two hosts (127.0.0.2, 127.0.0.3) have two executors each. Host B is drained and restarted once.
// Long after its return, new matches on host A still get their standby on host A, so the loss of
// that host rolls them back. `--control` leaves out the restart of host B.
import {
  Transaction,
  isControl,
  runCase,
  sleep,
  waitUntil,
  withTimeout,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const SETTLE_MS = 40000; // Five rounds of rebalancing.

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 4, genesis: {} });
  const [hostA, hostB] = [cluster.executors.slice(0, 2), cluster.executors.slice(2)];
  hostA.forEach((executor) => cluster.setHost(executor, "127.0.0.2"));
  hostB.forEach((executor) => cluster.setHost(executor, "127.0.0.3"));
  await cluster.startNodes();
  const client = await cluster.connect();
  const startMatches = async (prefix) => {
    const options = (index) => ({
      keys: [`${prefix}/${index}`],
      standby: true,
      checkpointIntervalMs: 5000,
    });
    const games = await Promise.all(
      Array.from({ length: 16 }, (_, index) =>
        client.delegate(`${prefix}/${index}`, options(index)),
      ),
    );
    await waitUntil("all standbys are attached", 20000, () => games.every((game) => game.standby));
    return games;
  };

  const oldGames = await startMatches("old");
  if (!isControl) {
    await Promise.all(hostB.map((executor) => cluster.stopNode(executor, "SIGTERM")));
    await cluster.startNodes(hostB);
  }
  await Promise.all(oldGames.map((game) => game.finish()));
  await sleep(SETTLE_MS);

  const games = await startMatches("new");
  await sleep(9000);
  const infos = await Promise.all(games.map((game) => client.getDelegation(game.number)));
  const getHost = (name) => cluster.getNode(name).host;
  const hostACount = infos.filter((it) => getHost(it.executor) === hostA[0].host).length;
  const sameHostCount = infos.filter((it) => getHost(it.executor) === getHost(it.standby)).length;
  console.log(infos.map((it) => `${it.executor}>${it.standby}`).join(" "));
  console.log(await cluster.runCommand("admin", "status"));

  const applied = await Promise.all(
    games.map((game, index) => game.apply(new Transaction().put(`new/${index}`, "move"))),
  );
  await Promise.all(hostA.map((executor) => cluster.stopNode(executor, "SIGKILL")));
  const results = await withTimeout(Promise.allSettled(applied.map((it) => it.committed)), 40000);
  const rollbackCount = results.filter((it) => it.status === "rejected").length;
  return {
    hasPassed: sameHostCount === 0 && rollbackCount === 0,
    message: `${sameHostCount} of ${games.length} new matches (${hostACount} on host A) had their standby on the primary's host; the loss of host A rolled back ${rollbackCount}`,
  };
});
