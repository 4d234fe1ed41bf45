/**
 * Starts bursts of large matches with standbys and joins while executors are paused, and a third one is drained.
 * Every transaction must commit, and afterwards each executor must take new matches.
 * Options: --seconds N.
 */
import { randomBytes } from "node:crypto";
import { Transaction, getOption, getTime, log, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { drawInteger, pickItem } from "../support/history-workload.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 3, bridge: true });
  const client = cluster.bridge.createClient(0);
  const counts = {};
  const countEvent = (name) => (counts[name] = (counts[name] ?? 0) + 1);
  let [matchCount, openCount] = [0, 0];

  async function playMatch(options) {
    const name = `match/${matchCount++}`;
    const keys = [0, 1, 2, 3].map((index) => `${name}/${index}`);
    const transaction = keys.reduce(
      (it, key) => it.put(key, randomBytes(pickItem([100, 30000, 60000]))),
      new Transaction(),
    );
    openCount++;
    try {
      const game = await client.delegate(name, {
        keys: [],
        temporary: [`${name}/`],
        transaction,
        checkpointIntervalMs: 400,
        autoResume: true,
        ...options,
      });
      countEvent(`started on ${options.executor ?? "any"}`);
      game.addListener(
        ({ type, delegation }) =>
          type === "ended" &&
          countEvent(`ended ${delegation.end.reason} ${delegation.end.isReverted}`),
      );
      for (let index = 0; index < 12; index++) {
        game.acknowledgeRollback();
        if (index % 4 === 0)
          game
            .addKeys([`seat/${name}/${index}`])
            .catch((error) => countEvent(`join ${error.code}`));
        game
          .apply(new Transaction().patch(pickItem(keys), 0, randomBytes(64)))
          .then((it) => it.committed)
          .then(
            () => countEvent("committed"),
            (error) => countEvent(error.code),
          );
        await sleep(300);
      }
      game.acknowledgeRollback();
      await game.finish();
    } catch (error) {
      countEvent(`match ${error.code} ${error.message.slice(0, 60).replace(/\d+/g, "N")}`);
    }
    openCount--;
  }

  const deadline = getTime() + getOption("seconds", 90);
  const drains = (async () => {
    for (; getTime() < deadline; await sleep(6000)) {
      await cluster.stopNode(cluster.executors[2], "SIGTERM");
      cluster.startNode(cluster.executors[2]);
    }
  })();
  while (getTime() < deadline) {
    for (let index = 0; index < 8 && openCount < 40; index++) playMatch({ standby: true });
    await sleep(drawInteger(900));
    const { child } = pickItem(cluster.executors.slice(0, 2));
    child.kill("SIGSTOP");
    await sleep(300 + drawInteger(900));
    child.kill("SIGCONT");
    await sleep(drawInteger(900));
  }
  await drains;
  for (let second = 0; second < 30 && openCount; second++) await sleep(1000);
  const stuckCount = openCount;
  const placedNames = [];
  for (const { name } of cluster.executors) {
    const key = `probe/${name}`;
    const keys = [0, 1, 2, 3, 4, 5, 6].map((index) => `${key}/${index}`);
    const transaction = keys.reduce(
      (it, key) => it.put(key, new Uint8Array(65000)),
      new Transaction(),
    );
    await client.delegate(key, { keys, transaction, executor: name }).then(
      () => placedNames.push(name),
      (error) => log(name, error.message),
    );
  }
  log(JSON.stringify(counts));
  return {
    hasPassed: stuckCount === 0 && placedNames.length === 3 && !counts.rolled_back,
    message: `${stuckCount} matches did not end; ${placedNames} took a match`,
  };
});
