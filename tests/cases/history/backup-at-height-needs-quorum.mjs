// An archive that has every block must give a backup after the loss of three voters, which is when
// a restore is needed. `--control` stops two voters.
import { Transaction, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ archiveCount: 1 });
  const client = await cluster.connect();
  await client.write(new Transaction().put("item/1", "sword"));
  const { height } = await client.read(["item/1"]);
  await sleep(3000);
  for (const voter of cluster.voters.slice(0, isControl ? 2 : 3)) await cluster.stopNode(voter);
  await sleep(5000);
  const parameters = ["backup", `${cluster.directory}/saved`, "--height", height];
  const { exitCode, output } = await cluster.tryCommand("admin", ...parameters);
  return { hasPassed: exitCode === 0, message: output };
});
