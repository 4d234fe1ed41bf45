// OPS-2, RCD-1, RCD-5: an executor keeps committed entries until the archives have synced them, and `manage restart`
// restarts a node only when that is safe.
//
// 1. The only archive is stopped for maintenance. A recorded match commits 20 transactions, and finishes.
// 2. The operator runs `manage restart executor-a executor-b`. With --control the archive is started before that.
// 3. The archive starts once that command has returned, or has waited for 40 s. The recording must be complete.
import { connect, isControl, log, runCase, withTimeout } from "../support/case.mjs";
import { createDeployment, printCommand, runCommand, startHost } from "../support/deployment.mjs";
import { commitIncrement, readFrames } from "../support/recordings.mjs";

const TRANSACTION_COUNT = 20;
const startArchive = () =>
  runCommand("deployment/manage install archive-1 && deployment/manage wait archive-1");

await runCase({ timeoutMs: 300_000, ignoresRejections: true }, async () => {
  await startHost("archive-1");
  await createDeployment({ footer: '[[archive]]\nnumber = 1\nhost = "archive-1.example.net"\n' });
  const client = await connect("deployment/profiles/game/profile.toml");
  await runCommand("deployment/manage stop archive-1");
  const game = await client.delegate("match", { keys: ["match/score"], record: true });
  for (let count = 0; count < TRANSACTION_COUNT; count++)
    await commitIncrement(game, "match/score");
  await game.finish();

  if (isControl) await startArchive();
  log(await runCommand("leasehold status | grep -A 2 ^EXECUTOR"));
  const restart = printCommand("deployment/manage restart executor-a executor-b");
  await withTimeout(restart, 40_000);
  if (!isControl) await startArchive();
  await restart;
  const { frames, result } = await readFrames(client, "match", {}, 90_000);
  return {
    hasPassed: frames.length > TRANSACTION_COUNT,
    message: `the recording has ${frames.length} frames for ${TRANSACTION_COUNT} transactions: ${result}`,
  };
});
