// Runs a game's backend (support/backend-services.mjs and the payout_service example) through planned restarts,
// and checks every balance, score and copy. Usage: node backend-load.mjs [SECONDS] [ACTION,...]
import { fork, spawn } from "node:child_process";
import { TIMEOUT, Transaction, runCase, sleep, withTimeout } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const durationMs = 1000 * Number(process.argv[2] ?? 120);
const counts = {},
  violations = [],
  scores = new Map(),
  services = {};
const startTime = Date.now(),
  getTime = () => ((Date.now() - startTime) / 1000).toFixed(1);
const drawItem = (items) => items[Math.floor(Math.random() * items.length)];
let cluster,
  lastAction = "none";

/** Drains the executors first, because `leasehold dev` stops only the processes that it has started. */
async function stopCluster() {
  const restartedNodes = cluster.nodes.filter((node) => node.child);
  if (restartedNodes.length > 0)
    await withTimeout(
      Promise.all(cluster.executors.map((node) => cluster.stopNode(node, "SIGTERM"))),
      30_000,
    );
  await cluster.stopSupervisor();
  await Promise.all(restartedNodes.map((node) => cluster.stopNode(node)));
}
async function restartNode(node, signal) {
  const signalTime = Date.now();
  if ((await withTimeout(cluster.stopNode(node, signal), 40_000)) === TIMEOUT) {
    violations.push(`${node.name} runs 40 s after ${signal}`);
    await cluster.stopNode(node);
  }
  if (Date.now() - signalTime > 5000)
    console.log(`${node.name} exited after ${Date.now() - signalTime} ms`);
  cluster.startNode(node);
  await sleep(2500);
}
function startService(role) {
  if (role === "payout") {
    const child = spawn("target/release/examples/payout_service", [], {
      env: { LEASEHOLD_PROFILE: cluster.profilePath },
      stdio: "inherit",
    });
    child.on(
      "exit",
      (code) =>
        code !== null &&
        violations.push(`the payout service exited with ${code} during ${lastAction}`),
    );
    return (services[role] = child);
  }
  services[role] = fork(new URL("../support/backend-services.mjs", import.meta.url), [
    role,
    cluster.profilePath,
  ]).on("message", (message) => {
    const count = message.rollback ? `rollback during ${lastAction}` : message.count;
    if (count) counts[count] = (counts[count] ?? 0) + 1;
    if (message.violation) violations.push(`${getTime()} ${lastAction} ${message.violation}`);
    if (message.token) services.players.send(message);
    if ("score" in message) scores.set(message.name, message.score);
  });
}
const actions = {
  async crash_service() {
    const role = drawItem(["lobby", "lobby", "marketplace", "payout"]);
    services[role].kill("SIGKILL");
    await sleep(Math.random() * 2000);
    startService(role);
  },
  async deploy_lobby() {
    const previous = services.lobby;
    startService("lobby");
    await sleep(1000);
    previous.kill("SIGKILL");
  },
  async roll_executors() {
    for (const node of cluster.executors) await restartNode(node, "SIGTERM");
  },
  async roll_ledger() {
    for (const node of cluster.ledgerNodes) await restartNode(node, "SIGTERM");
  },
  async kill_executor() {
    await restartNode(drawItem(cluster.executors), "SIGKILL");
  },
  async restart_cluster() {
    await stopCluster();
    await sleep(Number(process.env.OUTAGE_MS ?? 1000));
    await cluster.startSupervisor(["--executors", 3, "--replicas", 1]);
    await sleep(8000);
  },
};

await runCase({ ignoresRejections: true }, async () => {
  cluster = await Cluster.start({ executorCount: 3, replicaCount: 1 });
  cluster.handleExit = (node, code, signal) =>
    violations.push(`${node.name} exited with ${signal ?? code} during ${lastAction}`);
  const client = await cluster.connect();
  const wallets = Array.from({ length: 40 }, (_, index) => `wallet/${index}`);
  const stock = wallets.reduce(
    (transaction, key) => transaction.add(key, 100_000),
    new Transaction(),
  );
  for (let index = 0; index < 60; index++) stock.put(`item/${index}`, wallets[index % 40]);
  try {
    await client.write(stock);
    ["players", "lobby", "marketplace", "spectator", "payout"].forEach(startService);
    const actionNames = process.argv[3]?.split(",") ?? Object.keys(actions);
    while (Date.now() - startTime < durationMs) {
      await sleep(2000 + Math.random() * 3000);
      lastAction = drawItem(actionNames);
      counts[`action ${lastAction}`] = (counts[`action ${lastAction}`] ?? 0) + 1;
      await actions[lastAction]();
    }
    await sleep(12_000);
    services.lobby.kill("SIGKILL");
    services.marketplace.kill("SIGKILL");
    await sleep(1500);
    await Promise.all(
      (await client.listDelegations())
        .map(async ({ name }) => (await client.attach(name, { autoResume: true })).abandon())
        .map((it) => it.catch(() => {})),
    );
    await sleep(3000);
    const records = new Map();
    for await (const page of client.listRecords(""))
      for (const key of page.keys)
        records.set(
          key,
          page.getValue(key).length === 8 ? Number(page.getInteger(key)) : page.getText(key),
        );
    const getInteger = (key) => records.get(key) ?? 0;
    const expected = wallets.map(
      (key) => 100_000 + 3 * (getInteger(`sold/${key}`) - getInteger(`bought/${key}`)),
    );
    const { outcomes } = await (
      await fetch(`${cluster.nodes[0].http}/v1/outcomes?limit=1000`)
    ).json();
    for (const { name } of outcomes) {
      const [table, round] = name.split("/").slice(1).map(Number);
      const outcome = (await client.getDelegation(name)).end.continuation.value;
      const label = `outcome ${outcome.type} ${outcome.value?.type ?? ""}`;
      counts[label] = (counts[label] ?? 0) + 1;
      if (scores.has(name) && scores.get(name) !== getInteger(`${name}/score`))
        violations.push(
          `${name}: ${scores.get(name)} committed, ${getInteger(`${name}/score`)} on the ledger`,
        );
      if (getInteger(`${name}/pool`) !== 0)
        violations.push(`${name}: ${label} leaves ${getInteger(`${name}/pool`)} in the pool`);
      if (outcome.type !== "finished") continue;
      if (getInteger(`${name}/clock`) !== 60)
        violations.push(`${name} finished at tick ${getInteger(`${name}/clock`)}`);
      for (const seat of [0, 1, 2])
        expected[(table * 7 + round * 3 + seat) % 40] += seat === round % 3 ? 20 : -10;
    }
    wallets.forEach(
      (key, index) =>
        getInteger(key) !== expected[index] &&
        violations.push(`${key} is ${getInteger(key)}, expected ${expected[index]}`),
    );
    for (const key of records.keys())
      if (key.startsWith("unit/")) violations.push(`the temporary record ${key} remains`);
  } catch (error) {
    violations.push(error.stack);
  }
  Object.values(services).forEach((child) => child.kill("SIGKILL"));
  client.close();
  await stopCluster();
  for (const name of Object.keys(counts).sort()) console.log(counts[name], name);
  console.log(violations.slice(0, 30).join("\n"));
  return {
    hasPassed: violations.length === 0,
    message: `${violations.length} violations in the balances, scores and copies`,
  };
});
