// Each process of `executor --per-core` gets one SIGTERM, as from `systemctl kill` or a unit with
// systemd's default KillMode. Nothing may be rolled back. `--control` signals only the supervisor.
import fs from "node:fs";
import { isControl, log, runCase, sleep, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { describeMatch, finishAndCheck, startMatch } from "../support/host-faults.mjs";

await runCase(async () => {
  const cluster = await Cluster.create({ executorCount: 2, mtu: 1500 });
  const [supervised, other] = cluster.executors;
  supervised.command.push("--per-core", "1");
  await cluster.startNodes([...cluster.voters, supervised]);
  const client = await cluster.connect();
  const match = await startMatch(client, "match", { checkpointIntervalMs: 30000 });
  await cluster.startNodes([other]);
  await sleep(3000);
  const { pid } = supervised.child;
  const childIds = fs
    .readFileSync(`/proc/${pid}/task/${pid}/children`, "utf8")
    .trim()
    .split(" ")
    .map(Number)
    .filter(Boolean);
  for (const id of isControl ? [pid] : [pid, ...childIds]) process.kill(id, "SIGTERM");
  await waitUntil("the supervisor's exit", 30000, () => !cluster.isRunning(supervised));
  log(fs.readFileSync(supervised.log, "utf8").trim().split("\n").slice(-3).join("\n"));
  await sleep(12000);
  return { hasPassed: await finishAndCheck(client, match), message: describeMatch(match) };
});
