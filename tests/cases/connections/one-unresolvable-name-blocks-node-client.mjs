// The lookup of one voter's name gets no answer, and the four other names resolve at once. A Node
// client must keep working through those.
// `--control` answers every lookup.
import dns from "node:dns/promises";
import { Transaction, isControl, log, runCase, sleep, withTimeout } from "../support/case.mjs";
import { Cluster, replaceInFile } from "../support/cluster.mjs";
import { startNameServers, useHostNames } from "../support/host-faults.mjs";

await runCase(async () => {
  const cluster = await Cluster.create({ executorCount: 1, mtu: 1500 });
  const servers = await startNameServers(cluster);
  useHostNames(cluster, `${cluster.directory}/client.toml`);
  replaceInFile(
    cluster.executors[0].config,
    'advertised_address = "127.0.0.1',
    'advertised_address = "game.example.net',
  );
  await cluster.startNodes();
  const leader = await cluster.waitForLeader();
  if (!isControl)
    servers.forEach(
      (server) => (server.silentName = cluster.voters.find((node) => node !== leader).name),
    );
  const client = await cluster.connect();
  for (let second = 0; second < 40; second++)
    await Promise.all([client.read(["key"]), sleep(1000)]);
  log(
    "the command line:",
    JSON.stringify(await cluster.tryCommand("client", "delegate", "other")).slice(0, 100),
  );
  const startTime = performance.now();
  const result = await client
    .delegate("match", { keys: ["score"], autoRevoke: false })
    .then((game) => game.apply(new Transaction().add("score", 1)))
    .then(() => "applied", String);
  const durationMs = Math.round(performance.now() - startTime);
  log(
    "the application's own lookup:",
    await withTimeout(dns.lookup("other.example.net"), 5000, "no result in 5 s"),
  );
  return {
    hasPassed: result === "applied" && durationMs < 5000,
    message: `a new match after ${durationMs} ms: ${result}`,
  };
});
