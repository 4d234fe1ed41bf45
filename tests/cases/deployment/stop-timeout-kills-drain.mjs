// P5: an executor that is stopped during a ledger outage must roll nothing back, however long the outage is.
// This case acts as systemd with a faster clock: if the generated unit has a finite `TimeoutStopSec`, SIGKILL
// follows SIGTERM after 5 s instead. With --control the outage ends before that timeout.
import fs from "node:fs";
import { createDeployment } from "../support/init.mjs";
import { Transaction, isControl, runCase, sleep, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ ignoresRejections: true }, async () => {
  createDeployment();
  const nodeDirectory = "deployment/nodes/executor-a";
  const unitName = fs.readdirSync(nodeDirectory).find((name) => name.endsWith(".service"));
  const [, stopTimeout] = /^TimeoutStopSec=(.*)/m.exec(
    fs.readFileSync(`${nodeDirectory}/${unitName}`, "utf8"),
  );

  const cluster = await Cluster.create({ executorCount: 1, genesis: {} });
  await cluster.startNodes();
  const client = await cluster.connect();
  const match = await client.delegate("match", { keys: ["score"], checkpointIntervalMs: 600_000 });
  await match.apply(new Transaction().add("score", 1));
  match.close();
  await Promise.all(cluster.voters.map((node) => cluster.stopNode(node, "SIGKILL")));
  const [executor] = cluster.executors;
  void cluster.stopNode(executor, "SIGTERM");
  await sleep(5000);
  if (!isControl && stopTimeout !== "infinity") await cluster.stopNode(executor, "SIGKILL");
  await cluster.startNodes(cluster.voters);
  await waitUntil(
    "the match's end",
    90_000,
    async () => (await client.getDelegation("match")).end,
    { retriesErrors: true },
  );
  const score = (await client.read(["score"])).getInteger("score");
  return {
    hasPassed: score === 1n,
    message: `with TimeoutStopSec=${stopTimeout} the score is ${score}, expected 1`,
  };
});
