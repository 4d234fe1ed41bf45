// `manage kill` copies last-principals.toml only from the data directory of the chain in deployment/genesis.toml. If the hosts
// run another chain, it prints "killed" and copies nothing, so the restore revives a key that all five nodes show as withdrawn.
// By default, deployment/ is replaced by a copy that precedes an earlier restore, and `restore` is repeated as `manage install` advises.
// --failed-kill withdraws with a copied profile, and runs the guide's commands twice, because ssh fails the first time.
// --control uses a copy that follows the earlier restore, or an ssh that works.
import { isControl, log, runCase } from "../support/case.mjs";
import {
  ALL_NODES,
  GAME,
  createDeployment,
  printCommand,
  restoreBackup,
  runCommand,
} from "../support/deployment.mjs";

const WITHDRAW = "leasehold principal withdraw game --key";

async function restoreFromOldCopy(key) {
  await runCommand("cp -a deployment saved");
  await restoreBackup("monday.backup");
  if (isControl) await runCommand("rm -r saved && cp -a deployment saved");
  await runCommand(`${WITHDRAW} ${key}`);
  await runCommand(`rm -r deployment && cp -a saved deployment`);
  await printCommand(`deployment/manage kill ${ALL_NODES}`);
  for (let attempt = 0; attempt < 2; attempt++) {
    await printCommand("leasehold restore monday.backup");
    if ((await printCommand(`deployment/manage install ${ALL_NODES}`)).status === 0) break;
  }
  await runCommand(`deployment/manage wait ${ALL_NODES}`, 60_000);
}

async function restoreAfterFailedKill(key) {
  // Earlier maintenance leaves a copy of the principals, which suppresses the warning of `restore`.
  await runCommand("for action in stop install wait; do deployment/manage $action ledger-5; done");
  await runCommand("cp -a deployment/profiles/admin copied-admin");
  await runCommand(`${WITHDRAW} ${key} --profile copied-admin/profile.toml`);
  if (!isControl) {
    await runCommand("mkdir no-ssh && ln -s /bin/false no-ssh/ssh");
    await printCommand(`PATH=$PWD/no-ssh:$PATH; deployment/manage kill ${ALL_NODES}
      leasehold restore monday.backup; deployment/manage install ${ALL_NODES}`);
  }
  log(await restoreBackup("monday.backup"));
}

await runCase(async () => {
  await createDeployment({ executors: { a: "cores = 1" } });
  const key = await runCommand("leasehold key show deployment/profiles/game/signing.key");
  await runCommand(`leasehold put wallet/ann 1 ${GAME} && leasehold backup monday.backup`);
  await (process.argv.includes("--failed-kill") ? restoreAfterFailedKill : restoreFromOldCopy)(key);
  const { status, output } = await printCommand(`leasehold put wallet/ann taken ${GAME}`);
  if (status !== 0 && !/unauthorized/.test(output)) throw new Error(output);
  return {
    hasPassed: status !== 0,
    message: `the withdrawn key ${status === 0 ? "writes" : "cannot write"} on the restored chain`,
  };
});
