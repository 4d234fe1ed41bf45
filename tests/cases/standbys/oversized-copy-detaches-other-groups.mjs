// A group that fits its standby on another host keeps it.
// executor-3, the only one on another host, has a capacity_bytes of 2 MiB and stands by for a tiny match of executor-1.
// executor-2 then gets matches of 4 MiB, whose copy goes to executor-3 too. With --control, they have 1 MiB.
import {
  Cluster,
  Transaction,
  connect,
  editToml,
  runMain,
  sleep,
  waitUntil,
} from "../support/process-cluster.mjs";

await runMain(async (isControl) => {
  const cluster = await Cluster.create(3);
  const small = cluster.findNode("executor-3");
  cluster.setHost(small, "127.0.0.2");
  editToml(small.config, (config) => (config.capacity_bytes = 2 << 20));
  await cluster.startNodes();
  const client = await connect(cluster.profile);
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
