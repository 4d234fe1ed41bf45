// An archive that has every block must give a backup after the loss of three voters, which is when
// a restore is needed. It must equal the one that `backup --height` saved while the chain ran.
import { readFile } from "node:fs/promises";
import { Transaction, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ archiveCount: 1 });
  const client = await cluster.connect();
  await client.write(new Transaction().put("item/1", "sword"));
  const { height } = await client.read(["item/1"]);
  await client.write(new Transaction().delete("item/1"));
  const [onlinePath, offlinePath] = ["online", "offline"].map(
    (name) => `${cluster.directory}/${name}`,
  );
  await cluster.runCommand("admin", "backup", onlinePath, "--height", height);
  for (const voter of cluster.voters.slice(0, 3)) await cluster.stopNode(voter);

  const archive = cluster.nodes.find((node) => node.role === "archive");
  const saveBackup = (node, backupHeight) =>
    cluster.tryCommand(
      "admin",
      ...node.command.slice(1),
      "--save-backup",
      offlinePath,
      "--height",
      backupHeight,
    );
  const refusals = [[await saveBackup(archive, height), "another process is using"]];
  await cluster.stopNode(archive);
  refusals.push([await saveBackup(cluster.voters[0], height), "needs an archive"]);
  refusals.push([await saveBackup(archive, Number(height) + 1000), "only up to height"]);
  for (const [{ exitCode, output }, expected] of refusals) {
    if (exitCode === 0 || !output.includes(expected)) {
      return { hasPassed: false, message: `expected "${expected}": ${output}` };
    }
  }
  const { exitCode, output } = await saveBackup(archive, height);
  const hasPassed =
    exitCode === 0 && (await readFile(offlinePath)).equals(await readFile(onlinePath));
  return { hasPassed, message: output };
});
