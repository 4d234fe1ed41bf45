// Region eu has two executors. After one restart of the second, new matches with
// `remoteStandby` still get their standby in region us, and a failover takes them there although eu has
// a usable executor. `--control` leaves out the restart.
import { isControl, runCase, sleep, waitUntil } from "../support/case.mjs";
import { Cluster, editToml } from "../support/cluster.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 3, genesis: {} });
  const [first, second, remote] = cluster.executors;
  cluster.executors.forEach((it) =>
    editToml(it.config, (config) => (config.region = it === remote ? "us" : "eu")),
  );
  await cluster.startNodes();
  const client = await cluster.connect();
  const startMatch = async (name) => {
    const game = await client.delegate(name, {
      keys: [name],
      executor: first.name,
      standby: true,
      remoteStandby: true,
    });
    await waitUntil("a standby", 20000, () => game.standby);
    return game;
  };
  await (await startMatch("old")).finish();
  if (!isControl) {
    await cluster.stopNode(second, "SIGTERM");
    await sleep(2000);
    await cluster.startNodes([second]);
  }
  await sleep(25000);
  const game = await startMatch("new");
  await sleep(9000);
  const { standby } = game;
  await cluster.stopNode(first, "SIGKILL");
  await sleep(10000);
  const { executor } = await client.getDelegation(game.number);
  return {
    hasPassed: standby === second.name && executor === second.name,
    message: `the standby of a new match in eu was ${standby}, and after a failover it runs on ${executor}; expected ${second.name}`,
  };
});
