// MON-2: LeaseholdArchiveUnreadable fires if "an archive found corrupt data". Needs Prometheus.
//
// 1. An only archive has the recording of a finished match. A snapshot has replaced the log of those blocks.
// 2. It stops, one bit of the manifest of its recordings' database flips, and it starts. It discards all recordings.
//    With --control the bit is in the manifest of the history's index, which it then discards.
// 3. LeaseholdArchiveUnreadable must fire.
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import { Transaction, connect, isControl, log, runCase, sleep } from "../support/case.mjs";
import { createDeployment, runCommand, startHost } from "../support/deployment.mjs";
import { listFiringAlerts, listSilentAlerts, startPrometheus } from "../support/prometheus.mjs";
import { commitIncrement, readFrames } from "../support/recordings.mjs";

/** A node makes a snapshot its restart point 40 blocks after it has taken it. */
const RESTART_POINT_DELAY_MS = 20_000;

function setSnapshotInterval() {
  const path = "deployment/nodes/archive-1/node.toml";
  fs.writeFileSync(path, `snapshot_interval_bytes = 200000\n${fs.readFileSync(path, "utf8")}`);
}

await runCase({ timeoutMs: 300_000, ignoresRejections: true }, async () => {
  await startHost("archive-1");
  await createDeployment({
    executors: { a: "cores = 1" },
    footer: '[[archive]]\nnumber = 1\nhost = "archive-1.example.net"\n',
    editDeployment: setSnapshotInterval,
  });
  await startPrometheus();
  const client = await connect("deployment/profiles/game/profile.toml");
  const game = await client.delegate("match", { keys: ["match/score"], record: true });
  await commitIncrement(game, "match/score");
  await game.finish();
  for (let count = 0; count < 20; count++)
    await client.write(new Transaction().put("wallet/filler", randomBytes(50_000)));
  await sleep(RESTART_POINT_DELAY_MS);

  await runCommand("deployment/manage stop archive-1");
  const directory = `hosts/archive-1.example.net/state/leasehold/*/${isControl ? "history/index" : "recordings"}`;
  log(await runCommand(`find ${directory} -type f -ls`));
  for (const path of (await runCommand(`find ${directory} -name 'v[0-9]*'`)).split("\n")) {
    const bytes = fs.readFileSync(path);
    bytes[bytes.length >> 1] ^= 1;
    fs.writeFileSync(path, bytes);
  }
  await runCommand("deployment/manage install archive-1 && deployment/manage wait archive-1");
  log(await runCommand("ls -d hosts/archive-1.example.net/state/leasehold/*/*.replaced"));
  const { frames, result } = await readFrames(client, "match", {}, 10_000);
  log(`the recording has ${frames.length} frames: ${result}`);
  const silent = await listSilentAlerts(["LeaseholdArchiveUnreadable"], 90_000);
  return {
    hasPassed: silent.length === 0,
    message: `the firing alerts: [${await listFiringAlerts()}]`,
  };
});
