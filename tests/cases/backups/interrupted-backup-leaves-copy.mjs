// On a file system without O_TMPFILE, `backup` copies its file through a temporary name. strace makes the link
// fail as it does there, and sends each signal just before the rename. No file may stay, because a backup has
// private records. --control sends no signal, and expects only the backup.
import { spawnSync } from "node:child_process";
import fs from "node:fs";
import { BINARY, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 1, genesis: {} });
  await cluster.startNodes();
  const leftovers = [];
  for (const signal of ["SIGINT", "SIGHUP", "SIGKILL"]) {
    const directory = fs.mkdtempSync(`${cluster.directory}/backups-`);
    const injections = ["linkat:error=ENOENT"];
    if (!isControl) injections.push(`renameat2:error=EINTR:signal=${signal}`);
    const run = spawnSync("strace", [
      ...["-f", "-o", "/dev/null", ...injections.map((it) => `--inject=${it}`)],
      ...[BINARY, "backup", `${directory}/saved`, "--profile", `${cluster.directory}/admin.toml`],
    ]);
    const names = fs.readdirSync(directory);
    if (isControl ? !names.includes("saved") : run.signal !== signal)
      throw new Error(`backup ended with ${run.signal ?? run.status}: ${run.stderr}`);
    leftovers.push(...names.filter((it) => it !== "saved").map((it) => `${it} after ${signal}`));
  }
  return { hasPassed: leftovers.length === 0, message: `temporary files: [${leftovers}]` };
});
