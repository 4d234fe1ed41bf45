// docs/guides/operations.md "Restore": "Turn off or replace any host that `manage kill` cannot reach." With one executor
// host turned off, the section's `manage install` ends at that host, before any voter.
// --control leaves that host on.
import { isControl, runCase } from "../support/case.mjs";
import {
  ALL_NODES,
  GAME,
  createDeployment,
  destroyHost,
  printCommand,
  runCommand,
} from "../support/deployment.mjs";

await runCase(async () => {
  await createDeployment();
  await runCommand("leasehold backup monday.backup");
  if (!isControl) await destroyHost("game-b");
  await printCommand(
    `deployment/manage kill ${ALL_NODES}; leasehold restore monday.backup; deployment/manage install ${ALL_NODES}`,
  );
  const { status } = await printCommand(`leasehold put wallet/ann 1 --timeout 10s ${GAME}`);
  return {
    hasPassed: status === 0,
    message: `the restored chain ${status === 0 ? "runs" : "has not started"}`,
  };
});
