// While keys are created, deleted, added and released and nodes restart,
// each filtered subscriber mirrors exactly its readable records, and no ledger node shows a held record.
import { Transaction, createVerdict, runCase, sleep, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const choose = (items) => items[Math.floor(Math.random() * items.length)];

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ replicaCount: 1, executorCount: 3 });
  const violations = new Set();
  const owner = await cluster.connect();
  const [originalKeys, prefixedKeys, lateKeys] = ["m/first/", "m/unit/", "m/late/"].map((prefix) =>
    [0, 1, 2, 3].map((index) => prefix + index),
  );
  const allKeys = [...originalKeys, ...prefixedKeys, ...lateKeys];
  const match = await owner.delegate("match", {
    keys: [...originalKeys, prefixedKeys[0]],
    prefixes: ["m/unit/"],
    privatePrefixes: ["m/"],
    standby: true,
  });
  const players = await Promise.all(
    [1, 2, 3, 4, 5, 6].map(async (slot) => {
      const readable = allKeys.filter(() => Math.random() < 0.5);
      return {
        readable,
        handle: await cluster
          .createClient({ key: undefined })
          .join(match.issueToken(slot, { readable }), { subscribe: true }),
      };
    }),
  );
  const describeState = (state, keys) =>
    keys
      .filter((key) => state.findIndex(key) !== undefined && state.getValue(key))
      .map((key) => `${key}=${state.getText(key)}`)
      .join();
  let [roundCount, restartCount] = [0, 0];
  for (const deadline = Date.now() + 100_000; Date.now() < deadline; roundCount++) {
    const { keys } = await match.read();
    const [key, transaction] = [choose([...originalKeys, ...lateKeys]), new Transaction()];
    for (let index = 0; index < 3; index++) {
      const target = choose([...keys, ...prefixedKeys]);
      Math.random() < 0.3
        ? transaction.delete(target)
        : transaction.put(target, String(roundCount));
    }
    const changesKeys = Math.random() < 0.2;
    const applied = await match.apply(
      changesKeys && keys.includes(key) ? transaction.release(key) : transaction,
    );
    if (changesKeys) await (keys.includes(key) ? applied.committed : match.addKeys([key]));
    if (roundCount % 100 === 99) {
      const node = choose(cluster.nodes);
      await cluster.stopNode(node, node.role === "executor" ? "SIGTERM" : "SIGKILL");
      cluster.startNode(node.name);
      restartCount++;
      await sleep(3000);
    }
    await match.apply(new Transaction().put(prefixedKeys[0], "tick"));
    const state = await match.read();
    for (const { readable, handle } of players) {
      await waitUntil(
        "the subscriber is current",
        30_000,
        () => handle.state.sequence === state.sequence,
      );
      const [actual, expected] = [
        describeState(handle.state, allKeys),
        describeState(
          state,
          allKeys.filter((it) => readable.includes(it)),
        ),
      ];
      if (actual !== expected)
        violations.add(`a subscriber has [${actual}] instead of [${expected}]`);
    }
    const { records = [] } = await cluster.getJson(
      "/v1/records/list?prefix=m/",
      undefined,
      roundCount % 6,
    );
    for (const record of records.filter((it) => state.keys.includes(it.key)))
      violations.add(`an anonymous listing has ${record.key}`);
  }
  console.log(`${roundCount} rounds, ${restartCount} restarts`);
  return createVerdict([...violations], "each subscriber had exactly its readable records");
});
