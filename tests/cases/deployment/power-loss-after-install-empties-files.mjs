// A voter's host loses power 8 s after `manage restart` has reported success. The voter must start
// again. Its /etc/leasehold is an ext4 image with default options, and a copy of that image is the disk after the
// power loss. `--control` syncs the file system first. Needs mkfs.ext4 and a loop device.
import { isControl, log, runCase, sleep } from "../support/case.mjs";
import { createDeployment, runCommand, tryCommand } from "../support/deployment.mjs";

await runCase(async () => {
  await createDeployment();
  const runOnHost = (command) =>
    runCommand(`ssh root@ledger-1.example.net 'set -e; cd ${process.cwd()}; ${command}'`);
  await runOnHost(
    `truncate -s 64M disk.img; mkfs.ext4 -q -b 4096 -d /etc/leasehold disk.img; mount -o loop disk.img /etc/leasehold`,
  );
  log(await runCommand("deployment/manage restart ledger-1"));
  await sleep(8000);
  if (isControl) await runOnHost("sync -f /etc/leasehold");
  await runOnHost("cp disk.img after-power-loss.img");
  await runCommand("deployment/manage kill ledger-1");
  await runOnHost("umount /etc/leasehold; mount -o loop after-power-loss.img /etc/leasehold");
  log(
    "empty files:",
    (await runOnHost('find /etc/leasehold -type f -empty ! -path "*/started/*" -printf "%f "')) ||
      "none",
  );
  await runOnHost("systemctl restart leasehold-ledger-1.service");
  const { status } = await tryCommand("deployment/manage wait ledger-1", 20_000);
  return {
    hasPassed: status === 0,
    message: `ledger-1 is ${status === 0 ? "ready" : "not ready 20 s"} after the power loss`,
  };
});
