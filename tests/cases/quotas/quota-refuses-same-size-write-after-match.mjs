// At a limit, "a write that keeps or reduces a record's size" continues.
// For 10 minutes after a match that was moved, reverted or revoked, a transfer between its records is `quota_exceeded`.
// --control finishes the match without the move.
import { isControl, runCase } from "../support/case.mjs";
import { GAME, createDeployment, printCommand, runCommand } from "../support/deployment.mjs";

await runCase(async () => {
  await createDeployment();
  await runCommand(
    `leasehold put --integer wallet/ann 100 wallet/bob 100 ${GAME} && leasehold put match/filler ${"x".repeat(20_000)} ${GAME}`,
  );
  await runCommand(`leasehold delegate wallet/ann wallet/bob --executor executor-a-1 ${GAME}`);
  if (!isControl) await runCommand("deployment/manage restart executor-a");
  await runCommand(
    `leasehold undelegate ${isControl ? 1 : 2} ${GAME} && leasehold quota game 16KiB`,
  );
  const transfer = await printCommand(`leasehold put --transfer wallet/ann wallet/bob 1 ${GAME}`);
  const reduction = await printCommand(`leasehold put wallet/ann x ${GAME}`);
  return {
    hasPassed: transfer.status === 0 && reduction.status === 0,
    message: `the exit status of a transfer is ${transfer.status}, and that of a write of a smaller value is ${reduction.status}`,
  };
});
