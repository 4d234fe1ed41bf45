// The chain starts from an import of 32 MiB. Each voter's host has one file system with 16 MiB free. `manage install`
// must succeed, because the hosts have the import. Once their copies are corrupt, it fails for lack of space.
// The running voters must keep that space, and the ledger must continue.
// --control leaves 64 MiB free.
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import { isControl, log, runCase } from "../support/case.mjs";
import {
  GAME,
  createDeployment,
  printCommand,
  runCommand,
  tryCommand,
} from "../support/deployment.mjs";

const VOTERS = [1, 2, 3, 4, 5].map((number) => `ledger-${number}`);
const FREE_KIB = (isControl ? 64 : 16) * 1024;
const runOnHost = (name, command) =>
  runCommand(`ssh root@${name}.example.net 'set -e; ${command}'`);

function writeImport(path) {
  const parts = [Buffer.from("LSHDIMP\x01")];
  for (let index = 0; index < 1024; index++) {
    const [key, value, header] = [
      Buffer.from(`item/${index}`),
      randomBytes(32768),
      Buffer.alloc(6),
    ];
    header.writeUInt16LE(key.length);
    header.writeUInt32LE(value.length, 2);
    parts.push(header, key, value);
  }
  fs.writeFileSync(path, Buffer.concat(parts));
}

await runCase(async () => {
  writeImport("records.import");
  await createDeployment({ executors: { a: "cores = 1" }, header: 'import = "records.import"' });
  await runCommand(`deployment/manage stop ${VOTERS.join(" ")}`);
  for (const name of VOTERS) {
    await runOnHost(
      name,
      `disk=/var/lib/disk; mkdir $disk; mount -t tmpfs disk $disk
      cp -a /etc/leasehold $disk/etc; cp -a /var/lib/leasehold $disk/state
      mount --bind $disk/etc /etc/leasehold; mount --bind $disk/state /var/lib/leasehold
      mount -o remount,size=$(($(du -sk $disk | cut -f1) + ${FREE_KIB}))k $disk
      systemctl restart leasehold-${name}.service`,
    );
  }
  await runCommand(`deployment/manage wait ${VOTERS.join(" ")}`);
  const writeRecord = () =>
    tryCommand(`leasehold put match/1 ${"x".repeat(20_000)} --timeout 15s ${GAME}`);
  if ((await writeRecord()).status !== 0) throw new Error("the first write has failed");

  const installVoters = () => printCommand(`deployment/manage install ${VOTERS.join(" ")}`);
  if ((await installVoters()).status !== 0)
    return {
      hasPassed: false,
      message: "the installation fails although the hosts have the import",
    };
  await runCommand(`deployment/manage wait ${VOTERS.join(" ")}`);
  const changeImports = async (command) => {
    for (const name of VOTERS) await runOnHost(name, `${command} /etc/leasehold/${name}/import-*`);
  };
  await changeImports("truncate -s +1");
  const isInstalled = (await installVoters()).status === 0;
  if (isInstalled !== isControl)
    return {
      hasPassed: false,
      message: `the second installation ${isInstalled ? "succeeds" : "fails"}`,
    };
  if (!isInstalled) await changeImports("truncate -s -1");
  await writeRecord();
  // As systemd does after an exit.
  for (const name of VOTERS) await runOnHost(name, `systemctl restart leasehold-${name}.service`);
  const { status, output } = await writeRecord();
  log(
    await runOnHost(
      "ledger-1",
      "df -k /var/lib/leasehold; du -sk /etc/leasehold/.[a-z]* || true; tail -n 1 /var/lib/*.log",
    ),
  );
  return { hasPassed: status === 0, message: `a write after the installation prints: ${output}` };
});
