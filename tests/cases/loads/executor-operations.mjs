// Applies random transactions of every kind, up to the size limits, to matches with a standby. After each
// failover or switch it compares values and versions with those before, and at the end with the ledger.
import { randomBytes, randomInt } from "node:crypto";
import { TIMEOUT, Transaction, runCase, sleep, waitUntil, withTimeout } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const drawItem = (items) => items[randomInt(items.length)];
const describeState = (state) =>
  state.keys
    .map(
      (key) =>
        `${key}=${state.getValue(key) && Buffer.from(state.getValue(key)).toString("base64")}@${state.getVersion(key)}`,
    )
    .join();

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 3, genesis: {} });
  await cluster.startNodes();
  const client = await cluster.connect();
  const violations = [];
  const counts = {};
  const count = (name) => (counts[name] = (counts[name] ?? 0) + 1);
  const matches = await Promise.all(
    Array.from({ length: 24 }, async (_, index) => {
      const name = `m${index}`;
      const keys = Array.from(
        { length: drawItem([1, 5, 130, 1000, 1020]) },
        (_, key) => `${name}/k${key}`,
      );
      const game = await client.delegate(name, {
        keys,
        prefixes: [`${name}/p/`],
        temporary: [`${name}/t/`],
        standby: true,
        subscribe: true,
        transaction: new Transaction().add(`${name}/wallet`, 1e9),
      });
      return { name, keys, game };
    }),
  );
  const drawKey = ({ name, keys }) =>
    drawItem([
      drawItem(keys),
      keys[randomInt(Math.min(keys.length, 4))],
      `${name}/p/${randomInt(30)}`,
      `${name}/t/${"x".repeat(randomInt(3) * 100)}`,
      `${name}/j${randomInt(4)}`,
    ]);
  const drawValue = () =>
    randomBytes(drawItem([0, 1, 8, 8, 8, 16, 16, 40, 300, randomInt(8) ? 24 : 65536])).fill(
      0,
      0,
      0,
    );
  const drawTransaction = (match) => {
    const it = new Transaction();
    if (randomInt(300) === 0) {
      const [source, target] = [match.keys[0], `${match.name}/p/0`];
      it.delete(source).delete(target).add(source, 1e6);
      for (let index = 0; index < 70000; index++) it.transfer(source, target, 1);
      return it;
    }
    for (let index = randomInt(4), key = drawKey(match); index >= 0; index--) {
      if (randomInt(2)) key = drawKey(match);
      drawItem([
        () => it.put(key, drawValue()),
        () => it.put(key, drawValue()),
        () => it.put(key, new Uint8Array(drawItem([8, 16, 24]))),
        () => it.patch(key, drawItem([0, 0, 1, 8, 16]), randomBytes(drawItem([0, 1, 4, 8]))),
        () => it.delete(key),
        () => it.add(key, drawItem([0, 1, 5, -1]), drawItem([0, 0, 4, 8])),
        () =>
          it.transfer(key, drawItem([key, drawKey(match)]), drawItem([0, 1]), {
            targetOffset: drawItem([0, 0, 8]),
          }),
        () => randomInt(6) === 0 && (key.includes("/j") || randomInt(20) === 0) && it.release(key),
        () => randomInt(4) === 0 && it.expectAbsent(key),
      ])();
    }
    return it;
  };
  const endTime = Date.now() + 1000 * Number(process.env.SECONDS_TO_RUN ?? 100);
  while (Date.now() < endTime && violations.length === 0) {
    const roundEndTime = Date.now() + 1500;
    await Promise.all(
      matches.map(async (match) => {
        const fees = randomInt(2)
          ? [
              {
                source: `${match.name}/wallet`,
                target: drawItem([drawItem(match.keys), `${match.name}/p/${randomInt(30)}`]),
                amount: 1,
              },
            ]
          : undefined;
        const joining = match.game
          .addKeys([`${match.name}/j${randomInt(4)}`], { fees, requestId: `r${randomInt(1e9)}` })
          .then(
            () => count("joined"),
            (it) => count(`join_${it.code}`),
          );
        while (Date.now() < roundEndTime) {
          await match.game.apply(drawTransaction(match)).then(
            () => count("applied"),
            (it) => count(it.code),
          );
          await sleep(3);
        }
        await joining;
      }),
    );
    await waitUntil("standbys", 30000, () => matches.every(({ game }) => game.standby));
    const readAll = () => Promise.all(matches.map(({ game }) => game.read().then(describeState)));
    await sleep(50);
    const mirrors = matches.map(({ game }) => describeState(game.state));
    const before = await readAll();
    const [executor, signal] = [drawItem(cluster.executors), drawItem(["SIGKILL", "SIGTERM"])];
    await cluster.stopNode(executor, signal);
    const after = await readAll();
    await cluster.startNodes([executor]);
    count(signal);
    matches.forEach(({ name }, index) => {
      if (before[index] !== after[index]) violations.push(`${name} differs after ${signal}`);
      if (before[index] !== mirrors[index]) count("mirror_differs");
    });
  }
  for (const result of await Promise.all(
    matches.map(async ({ name, game }) => {
      const state = await game.read();
      if ((await withTimeout(game.finish(), 20000)) === TIMEOUT) return `${name} did not finish`;
      const keys = state.keys.filter((key) => !key.includes("/t/"));
      const records = await client.read(keys);
      return keys.find((key) => String(records.getValue(key)) !== String(state.getValue(key)));
    }),
  ))
    if (result) violations.push(result);
  violations.push(
    ...cluster.searchLogs(/panic|ERROR/).filter((line) => !line.includes("no longer active")),
    ...cluster.unexpectedExits.map(JSON.stringify),
  );
  console.log(JSON.stringify(counts), violations.slice(0, 10));
  return { hasPassed: violations.length === 0, message: `${violations.length} violations` };
});
