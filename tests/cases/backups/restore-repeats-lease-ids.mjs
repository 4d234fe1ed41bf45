// Lease IDs never repeat. An executor restarts after the backup, and the backup is then restored.
// --control kills and starts all nodes without a restore.
import { connect, isControl, runCase } from "../support/case.mjs";
import { ALL_NODES, createDeployment, restoreBackup, runCommand } from "../support/deployment.mjs";

async function listLeases() {
  const client = await connect("deployment/profiles/game/profile.toml");
  return client.listLeases().finally(() => client.close());
}

await runCase(async () => {
  await createDeployment();
  await runCommand("leasehold backup monday.backup");
  await runCommand(
    "for action in kill install wait; do deployment/manage $action executor-b; done",
  );
  const before = await listLeases();
  if (isControl)
    await runCommand(
      `for action in kill install wait; do deployment/manage $action ${ALL_NODES}; done`,
    );
  else await restoreBackup("monday.backup");
  const after = await listLeases();
  const formatLeases = (leases) =>
    leases.map(({ id, executor }) => `${id} (${executor})`).join(", ");
  return {
    hasPassed: !after.some((lease) => before.some(({ id }) => id === lease.id)),
    message: `the old processes had the leases ${formatLeases(before)}, and the new ones have ${formatLeases(after)}`,
  };
});
