// nginx balances over the voters with its default timeouts, so it holds a connection to a paused one for 60 s.
// Ten clients with its URL add to counters while the leader is paused, two followers are killed and all voters restart.
// Every write must take effect exactly once, within 5 s while a quorum runs. The control lists the five voters.
import { Transaction, createVerdict, isControl, log, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { PROXY_URL, WEBSOCKET_SETTINGS, startNginx } from "../support/nginx.mjs";

const [CLIENT_COUNT, FAULT_MS, MAX_LATENCY_MS] = [10, 6000, 5000];

await runCase(async () => {
  const cluster = await Cluster.create({ executorCount: 1, mtu: 1500 });
  await cluster.startNodes();
  await startNginx(cluster, `location / { proxy_pass http://voters; ${WEBSOCKET_SETTINGS} }`);
  const options = { timeoutMs: 90_000, ...(!isControl && { ledgerUrls: [PROXY_URL] }) };
  const violations = [];
  const startTimes = Array(CLIENT_COUNT).fill(performance.now());
  let [isRunning, worstMs] = [true, 0];
  const sampler = setInterval(() => {
    worstMs = Math.max(worstMs, Math.round(performance.now() - Math.min(...startTimes)));
  }, 20);
  async function runClient(_, index) {
    const key = `counter/${index}`;
    let client = await cluster.connect(options);
    for (let count = 1n; isRunning; count++) {
      // Half of the clients are new for each write, so that their connections meet the dead nodes.
      if (index % 2) client = (client.close(), await cluster.connect(options));
      startTimes[index] = performance.now();
      await client.write(new Transaction().add(key, 1));
      const value = (await client.read([key])).getInteger(key);
      if (value !== count) violations.push(`${key} is ${value} after ${count} writes`);
    }
  }
  const clients = Promise.all(Array.from({ length: CLIENT_COUNT }, runClient)).catch((error) =>
    violations.push(`${error.code}: ${error.message}`),
  );

  await sleep(1000);
  await cluster.pauseNode(await cluster.waitForLeader(), FAULT_MS);
  const leader = await cluster.waitForLeader();
  const followers = cluster.voters.filter((voter) => voter !== leader).slice(0, 2);
  for (const voter of followers) await cluster.stopNode(voter);
  await sleep(FAULT_MS);
  clearInterval(sampler);
  for (const voter of cluster.voters) await cluster.stopNode(voter);
  await sleep(1000);
  await cluster.startNodes(cluster.voters);
  const restartTime = performance.now();
  isRunning = false;
  await clients;
  log(`the writes ended ${Math.round(performance.now() - restartTime)} ms after the restart`);
  if (worstMs > MAX_LATENCY_MS) violations.push(`a write and a read took ${worstMs} ms`);
  return createVerdict(violations, `a write and a read took at most ${worstMs} ms`);
});
