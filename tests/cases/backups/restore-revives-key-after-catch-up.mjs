// While ledger-5 is down, a key is granted with the deployment's profile, and withdrawn with a copied one. ledger-5 then
// catches up from a snapshot, and refuses the key. Its principals equal those in its last-principals.toml, so that file
// keeps a height below the grant's. The other four machines are lost.
// The restore must not revive what the surviving node shows as withdrawn.
// --control keeps ledger-5 running.
import { randomBytes } from "node:crypto";
import { Transaction, connect, isControl, log, runCase, sleep } from "../support/case.mjs";
import {
  createDeployment,
  destroyHost,
  printCommand,
  restoreBackup,
  runCommand,
  startHost,
} from "../support/deployment.mjs";

const WRITE = `cp deployment/profiles/game/profile.toml deployment/profiles/game/ca.pem stolen/
  leasehold put wallet/ann taken --profile stolen/profile.toml`;

await runCase(async () => {
  await createDeployment({ executors: { a: "cores = 1" } });
  await runCommand(`set -e; nodes="ledger-1 ledger-2 ledger-3 ledger-4"
    for node in $nodes; do sed -i '2a snapshot_interval_bytes = 20000' deployment/nodes/$node/node.toml; done
    deployment/manage install $nodes; deployment/manage wait $nodes`);
  await runCommand("leasehold backup monday.backup; cp -a deployment/profiles/admin copied-admin");
  const key = await runCommand("mkdir stolen && leasehold key generate stolen/signing.key");
  if (!isControl) await runCommand("deployment/manage stop ledger-5");
  await runCommand(`leasehold principal grant game --key ${key}`);
  await sleep(3000);
  await runCommand(
    `leasehold principal withdraw game --key ${key} --profile copied-admin/profile.toml`,
  );
  // A snapshot replaces the log 40 blocks after it was written.
  const client = await connect("deployment/profiles/game/profile.toml");
  for (let count = 0; count < 90; count++)
    await client.write(new Transaction().put("wallet/padding", randomBytes(10_000)));
  if (!isControl) await runCommand("deployment/manage install ledger-5");
  await runCommand("deployment/manage wait ledger-5; leasehold transfer-leadership --to ledger-5");
  if (!/unauthorized/.test((await printCommand(WRITE)).output))
    throw new Error("the withdrawn key is not refused before the restore");
  await sleep(2000);
  for (const number of [1, 2, 3, 4]) {
    await destroyHost(`ledger-${number}`);
    await startHost(`ledger-${number}`);
  }
  log(await restoreBackup("monday.backup"));
  const { status, output } = await printCommand(WRITE);
  if (status !== 0 && !/unauthorized/.test(output)) throw new Error(output);
  return {
    hasPassed: status !== 0,
    message: `the withdrawn key ${status === 0 ? "writes" : "cannot write"} on the restored chain`,
  };
});
