// Keys change without a pause for other writers. The executors are 100 ms from the ledger,
// and one match gets 15 `add_keys` a second. Its executor is drained. The next one reads one addition per round trip,
// and uses the grant only once it has caught up, so it serves nothing for as long as the joins continue, and longer.
// With `--standby` the match is served after the switch, but commits nothing. `--control` leaves the joins out.
import {
  TIMEOUT,
  Transaction,
  isControl,
  runCase,
  sleep,
  waitUntil,
  withTimeout,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { addLedgerProxies } from "../support/proxies.mjs";

const [ROUND_TRIP_MS, JOIN_PERIOD_MS, LIMIT_MS] = [100, 66, 20000];
const standby = process.argv.includes("--standby");

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 2, genesis: {} });
  const links = [];
  for (const executor of cluster.executors) links.push(await addLedgerProxies(executor));
  await cluster.startNodes();
  const client = await cluster.connect();
  const game = await client.delegate("lobby", {
    keys: ["score"],
    executor: cluster.executors[0].name,
    standby,
  });
  if (standby) await waitUntil("the standby", 20000, () => game.standby);
  links.forEach((link) => (link.delayMs = ROUND_TRIP_MS / 2));

  let [requestCount, joinCount] = [0, 0];
  if (!isControl)
    setInterval(
      () => game.addKeys([`player/${requestCount++}`]).then(() => joinCount++),
      JOIN_PERIOD_MS,
    );
  await sleep(3000);
  await cluster.stopNode(cluster.executors[0], "SIGTERM");

  const startTime = Date.now();
  let appliedText = "not applied";
  const result = await withTimeout(
    game.apply(new Transaction().add("score", 1)).then((applied) => {
      appliedText = `applied after ${Date.now() - startTime} ms`;
      return applied.committed;
    }),
    LIMIT_MS,
  );
  const committedText = `${result === TIMEOUT ? "not committed" : "committed"} after ${Date.now() - startTime} ms`;
  const { executor, end, keys } = await client.getDelegation("lobby");
  if (!isControl && keys.length < 20)
    throw new Error(`the ledger added only ${keys.length - 1} keys`);
  return {
    hasPassed: result !== TIMEOUT,
    message:
      `after the drain, a transaction was ${appliedText} and ${committedText}; the match is ${end?.reason ?? "active"} on ${executor}; ` +
      `${joinCount} of ${requestCount} joins returned`,
  };
});
