// `capacity` in docs/reference/configuration.md. A drain switches a group to its standby although that
// is full and another executor is empty. The standby then exceeds `capacity_bytes`, and refuses every
// `add_keys`, also of the matches that it had before. `--control` uses matches without a standby.
import { randomBytes } from "node:crypto";
import { Transaction, isControl, runCase, sleep, waitUntil } from "../support/case.mjs";
import { Cluster, editToml } from "../support/cluster.mjs";

const CAPACITY = 10;

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 3, genesis: {} });
  const [drained, small] = cluster.executors;
  editToml(small.config, (config) =>
    Object.assign(config, { capacity: CAPACITY, capacity_bytes: 1 << 20 }),
  );
  await cluster.startNodes();
  const client = await cluster.connect({ timeoutMs: 10000 });
  const startMatches = (executor, matchCount, standby) =>
    Promise.all(
      Array.from({ length: matchCount }, (_, index) => {
        const name = `${executor}/${index}`;
        return client.delegate(name, {
          keys: [name],
          transaction: new Transaction().put(name, randomBytes(60000)),
          executor,
          standby,
        });
      }),
    );
  const [resident] = await startMatches(small.name, CAPACITY, false);
  // A full executor is no candidate, so it has one free place while the standbys are chosen.
  await resident.revoke();
  const games = await startMatches(drained.name, 24, !isControl);
  if (!isControl) await waitUntil("all standbys", 20000, () => games.every((game) => game.standby));
  const late = await client.delegate("late", { keys: ["late"], executor: small.name });

  await cluster.stopNode(drained, "SIGTERM");
  await sleep(17000);
  console.log((await cluster.runCommand("admin", "status")).split("\n\n").at(-1));
  const { delegationCount } = (await client.listLeases()).find(
    (lease) => lease.executor === small.name,
  );
  const joinResult = await late.addKeys(["joiner"]).then(
    () => "ok",
    (error) => `${error.code} (${error.message})`,
  );
  return {
    hasPassed: delegationCount <= CAPACITY && joinResult === "ok",
    message: `${small.name} has ${delegationCount} delegations at capacity ${CAPACITY}; add_keys of an absent key there: ${joinResult}`,
  };
});
