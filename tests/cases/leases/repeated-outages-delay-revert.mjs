// P4: an executor is killed. After every new block all voters are killed and restarted.
// The records must be writable within 15 s of the time in which three voters have recovered.
// --control restarts no voter.
import { runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { checkEndAmidOutages } from "../support/repeated-outages.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const client = await cluster.connect();
  await client.delegate("match", { keys: ["score"] });
  await cluster.stopNode(cluster.executors[0]);
  return checkEndAmidOutages(cluster, client);
});
