// "healthy" in docs/guarantees.md. An executor that reaches four followers but not the leader serves
// and commits. After a restart it registers no lease, so nothing expires early. `--control` cuts a follower instead.
import { execFileSync } from "node:child_process";
import { Transaction, isControl, runCase, waitUntil } from "../support/case.mjs";
import { Cluster, editToml } from "../support/cluster.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 1, genesis: {} });
  await cluster.startNodes();
  const [executor] = cluster.executors;
  const client = await cluster.connect();
  const game = await client.delegate("match", { keys: ["score"] });
  const leader = await cluster.findLeader();
  let port;
  editToml(
    cluster.voters.find((voter) => (voter === leader) !== isControl).config,
    (config) => (port = config.client_listen.split(":")[1]),
  );
  execFileSync("nft", ["-f", "-"], {
    input: `table ip faults { chain output { type filter hook output priority 0; th dport ${port} drop; udp sport ${port} drop; }; }\n`,
  });
  await (
    await game.apply(new Transaction().add("score", 1))
  ).committed;

  await cluster.stopNode(executor, "SIGKILL");
  cluster.startNode(executor);
  const startTime = Date.now();
  await client.waitUntilWritable(["score"]);
  const writableMs = Date.now() - startTime;
  const lease = await waitUntil("a lease", 30000, () => cluster.getMetric(executor, "lease"), {
    intervalMs: 500,
    retriesErrors: true,
  }).catch(() => null);
  return {
    hasPassed: lease !== null,
    message: `the records were writable after ${writableMs} ms; the restarted executor's lease, within 30 s: ${lease}`,
  };
});
