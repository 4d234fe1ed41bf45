// P9, RCD-1: an executor sends its entries to every archive, and a recording has every committed transaction.
//
// 1. The only archive's machine is replaced under another host name, with the same number. With --control the new
//    archive has another number too. The operator installs it, and restarts the voters.
// 2. A recorded match commits 20 transactions, and finishes. Its recording must be complete.
// With --restart the operator first restarts the executors, as the guide says, which takes 5 minutes for each that waits.
import { Transaction, connect, hasFlag, isControl, log, runCase } from "../support/case.mjs";
import {
  createDeployment,
  destroyHost,
  printCommand,
  runCommand,
  startHost,
} from "../support/deployment.mjs";
import { readFrames } from "../support/recordings.mjs";

const TRANSACTION_COUNT = 20;

await runCase({ timeoutMs: 600_000, ignoresRejections: true }, async () => {
  await startHost("archive-1");
  await startHost("archive-2");
  await createDeployment({ footer: '[[archive]]\nnumber = 7\nhost = "archive-1.example.net"\n' });
  await destroyHost("archive-1");
  const number = isControl ? 8 : 7;
  await runCommand(
    `sed -i 's/archive-1.example/archive-2.example/; s/^number = 7/number = ${number}/' hosts.toml`,
  );
  await printCommand("leasehold init");
  await runCommand(`deployment/manage install archive-${number}`);
  await runCommand("deployment/manage restart $(ls deployment/nodes | grep ^ledger)");
  await runCommand(`deployment/manage wait archive-${number}`);

  const client = await connect("deployment/profiles/game/profile.toml");
  const game = await client.delegate("match", { keys: ["match/score"], record: true });
  for (let index = 1; index < TRANSACTION_COUNT; index++)
    await game.apply(new Transaction().add("match/score", 1));
  await game.finish(new Transaction().add("match/score", 1));
  log(await runCommand("leasehold status | grep -A 2 ^EXECUTOR"));
  if (hasFlag("restart"))
    await printCommand("deployment/manage restart executor-a executor-b", 420_000);
  const { frames, result } = await readFrames(client, "match", {}, 90_000);
  return {
    hasPassed: frames.length > TRANSACTION_COUNT,
    message: `the recording has ${frames.length} frames for ${TRANSACTION_COUNT} transactions: ${result}`,
  };
});
