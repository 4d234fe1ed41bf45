// "Intake" in journal/details/scheduling.md. An executor is paused for 1.5 s during a burst of new
// matches, so its standby takes them over. The ledger counts their bytes toward the executor's intake, and the
// executor never does. It stays idle and `serving`, but gets no new delegation or resume until it restarts.
// `--control` pauses it after the burst instead.
import { randomBytes } from "node:crypto";
import { Transaction, isControl, runCase, sleep, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 2, genesis: {} });
  const [first, second] = cluster.executors;
  await cluster.startNodes();
  const client = await cluster.connect({ timeoutMs: 20000 });

  // 70 matches of 480 KB and 80 of 30 KB, which the ledger divides between the executors.
  const keyLists = Array.from({ length: 150 }, (_, match) =>
    Array.from({ length: match < 70 ? 16 : 1 }, (_, index) => `m${match}/${index}`),
  );
  for (let start = 0; start < keyLists.length; start += start < 70 ? 10 : 80) {
    const writeRecords = (keys) =>
      client.write(keys.reduce((it, key) => it.put(key, randomBytes(30000)), new Transaction()));
    await Promise.all(keyLists.slice(start, start + (start < 70 ? 10 : 80)).map(writeRecords));
  }
  // Earlier matches create the executors' groups, and attach their standbys.
  for (const { name } of cluster.executors) {
    const earlier = await client.delegate(name, { keys: [name], standby: true, executor: name });
    await waitUntil("a standby is attached", 10000, () => earlier.standby);
    await earlier.finish();
  }

  const opening = Promise.all(
    keyLists.map((keys, match) => client.delegate(`m${match}`, { keys, standby: true })),
  );
  if (isControl) await opening;
  await sleep(250); // The last finish has just committed, so this is shortly before the next block.
  await cluster.pauseNode(first, 1500);
  await Promise.all((await opening).map((game) => game.finish()));
  await sleep(10000);

  const games = await Promise.all(
    Array.from({ length: 20 }, (_, index) => client.delegate(`n${index}`, { keys: [`n${index}`] })),
  );
  const infos = await Promise.all(games.map((game) => client.getDelegation(game.number)));
  const placedCount = infos.filter((info) => info.executor === first.name).length;
  console.log((await cluster.runCommand("admin", "status")).split("\n\n").at(-1));

  await cluster.stopNode(second, "SIGKILL");
  const lost = infos.find((info) => info.executor === second.name).assignment.number;
  await waitUntil("the revert", 20000, async () => (await client.getDelegation(lost)).end, {
    retriesErrors: true,
  });
  const describe = (promise) =>
    promise.then(
      () => "ok",
      (error) => (error.stderr ?? error.message).trim(),
    );
  const [resumeResult, delegateResult] = await Promise.all([
    describe(cluster.runCommand("client", "resume", lost, "--timeout", "20s")),
    describe(client.delegate("last", { keys: ["last"] })),
  ]);
  return {
    hasPassed: placedCount > 0 && resumeResult === "ok" && delegateResult === "ok",
    message: `the idle ${first.name} got ${placedCount} of 20 new matches; after the loss of ${second.name}, resume: ${resumeResult}; delegate: ${delegateResult}`,
  };
});
