// P9: `manage remove` does not stop the archive that has the only copy of a recording.
// 1. The only archive has a recording. The operator replaces it with archive-2 in one edit of the host list, so that
//    archive-2 never asks it for anything. `manage remove archive-1` must fail. --control omits this step.
// 2. With both in the host list, archive-2 copies the recording, and archive-1 can be removed.
import fs from "node:fs";
import { connect, createVerdict, isControl, runCase } from "../support/case.mjs";
import { createDeployment, printCommand, runCommand, startHost } from "../support/deployment.mjs";
import { commitIncrement, readFrames } from "../support/recordings.mjs";

const PROFILE = "deployment/profiles/game/profile.toml";
const formatArchive = (number) =>
  `[[archive]]\nnumber = ${number}\nhost = "archive-${number}.example.net"\n`;

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  for (const number of [1, 2]) await startHost(`archive-${number}`);
  await createDeployment({ footer: formatArchive(1) });
  const client = await connect(PROFILE);
  const game = await client.delegate("match", { keys: ["match/score"], record: true });
  await commitIncrement(game, "match/score");
  await game.finish();

  const hostList = fs.readFileSync("hosts.toml", "utf8").replace(formatArchive(1), "");
  const listArchives = (numbers) => {
    fs.writeFileSync("hosts.toml", hostList + numbers.map(formatArchive).join(""));
    return runCommand("leasehold init");
  };
  const installSecond = () =>
    runCommand("deployment/manage install archive-2 && deployment/manage wait archive-2");
  if (!isControl) {
    await listArchives([2]);
    await installSecond();
    if ((await printCommand("deployment/manage remove archive-1")).status === 0)
      return { hasPassed: false, message: "archive-1 was removed with the only recording" };
  }
  await listArchives([1, 2]);
  await installSecond();
  await listArchives([2]);
  await runCommand("deployment/manage remove archive-1");
  const { frames, result } = await readFrames(await connect(PROFILE), "match");
  const message = `the recording has ${frames.length} of 3 frames: ${result}`;
  return createVerdict(frames.length === 3 ? [] : [message], message);
});
