// Usage passes a limit by at most the allowances, here 64 MiB. 100 matches use 72% of a quota of 64 MiB,
// and change their records without growth. Each move charges the changed values again for 10 minutes, without
// any check, so two rolling restarts triple the usage. After a crash, `resume` is then refused.
// `--control` leaves the rolling restarts out.
import { Transaction, isControl, runCase, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const [MIB, LIMIT_MIB, ALLOWANCE_MIB] = [2 ** 20, 64, 64];

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 2, genesis: {} });
  await cluster.startNodes();
  const client = await cluster.connect();
  await cluster.runCommand("admin", "quota", "--default", `${LIMIT_MIB}MiB`);
  const getUsedMib = async () =>
    Math.round(
      (await (await fetch(`${cluster.voters[0].http}/v1/quotas`)).json()).chain.used_bytes / MIB,
    );
  const matches = await Promise.all(
    Array.from({ length: 100 }, async (_, matchIndex) => {
      const keys = Array.from({ length: 8 }, (_, index) => `m${matchIndex}/${index}`);
      const transaction = keys.reduce(
        (partial, key) => partial.put(key, new Uint8Array(60000)),
        new Transaction(),
      );
      return { keys, game: await client.delegate(`m${matchIndex}`, { keys, transaction }) };
    }),
  );
  const usedMib = [await getUsedMib()];
  for (const executor of [...cluster.executors, ...cluster.executors]) {
    await Promise.all(
      matches.map(
        async ({ game, keys }) =>
          (await game.apply(keys.reduce((partial, key) => partial.add(key, 1), new Transaction())))
            .committed,
      ),
    );
    if (!isControl) {
      await cluster.stopNode(executor, "SIGTERM");
      await cluster.startNodes([executor]);
    }
    usedMib.push(await getUsedMib());
  }

  const { executor: name, assignment } = await client.getDelegation("m0");
  await cluster.stopNode(cluster.getNode(name), "SIGKILL");
  await cluster.startNodes([cluster.getNode(name)]);
  await waitUntil("the revert of m0", 20000, async () => (await client.getDelegation("m0")).end, {
    retriesErrors: true,
  });
  const refusal = await client.resume(assignment.number).then(
    () => null,
    (error) => error.message,
  );
  return {
    hasPassed: Math.max(...usedMib) <= LIMIT_MIB + ALLOWANCE_MIB && !refusal,
    message: `under a quota of ${LIMIT_MIB} MiB, the usage was ${usedMib.join(", ")} MiB; resume after a crash: ${refusal ?? "accepted"}`,
  };
});
