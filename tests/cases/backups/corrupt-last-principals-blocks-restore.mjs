// One voter's last-principals.toml has a zeroed first sector, as on a corrupt disk. `manage kill` copies it, and
// `leasehold restore` must still succeed, because the other four copies are intact. --control corrupts nothing.
import { isControl, runCase } from "../support/case.mjs";
import { ALL_NODES, createDeployment, printCommand, runCommand } from "../support/deployment.mjs";

await runCase(async () => {
  await createDeployment({ executors: { a: "cores = 1" } });
  await runCommand("leasehold backup monday.backup");
  const file = await runCommand("ls hosts/ledger-3.*/state/leasehold/*/last-principals.toml");
  if (!isControl) await runCommand(`dd if=/dev/zero of=${file} bs=512 count=1 conv=notrunc`);
  await runCommand(`deployment/manage kill ${ALL_NODES}`);
  const { status } = await printCommand("leasehold restore monday.backup");
  return { hasPassed: status === 0, message: `\`leasehold restore\` exited with ${status}` };
});
