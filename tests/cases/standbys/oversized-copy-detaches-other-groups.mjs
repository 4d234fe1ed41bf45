// A group that fits its standby on another host keeps it.
// executor-3, the only one on another host, has a capacity_bytes of 2 MiB and stands by for a tiny match of executor-1.
// executor-2 then gets matches of 4 MiB, whose copy goes to executor-3 too. With --control, they have 1 MiB.
import { Transaction, isControl, runCase, sleep, waitUntil } from "../support/case.mjs";
import { Cluster, editToml } from "../support/cluster.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 3, genesis: {} });
  const small = cluster.getNode("executor-3");
  cluster.setHost(small, "127.0.0.2");
  editToml(small.config, (config) => (config.capacity_bytes = 2 << 20));
  await cluster.startNodes();
  const client = await cluster.connect();
  const match = await client.delegate("tiny", {
    keys: ["tiny"],
    executor: "executor-1",
    standby: true,
  });
  await waitUntil("the standby", 20_000, () => match.standby === small.name);
  const [start, changes] = [Date.now(), []];
  match.addListener(
    (event) =>
      event.type === "standby" && changes.push(`${match.standby} at ${Date.now() - start} ms`),
  );
  for (let index = 0; index < (isControl ? 4 : 16); index++) {
    const keys = [0, 1, 2, 3].map((record) => `large/${index}/${record}`);
    const transaction = keys.reduce(
      (it, key) => it.put(key, new Uint8Array(65_000)),
      new Transaction(),
    );
    await client.delegate(`large/${index}`, {
      keys,
      transaction,
      executor: "executor-2",
      standby: true,
    });
  }
  await sleep(40_000);
  console.log(
    `the large matches have the standby ${(await client.getDelegation("large/0")).standby}`,
  );
  return {
    hasPassed: match.standby === small.name,
    message: `the tiny match's standby changed ${changes.length} times: ${changes.slice(0, 12).join(", ")}`,
  };
});
