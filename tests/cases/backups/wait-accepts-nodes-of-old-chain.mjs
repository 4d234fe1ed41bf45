// The four commands of "Restore" run while ssh is refused, as without a loaded key. `manage kill` exits
// with 0, `install` fails, and `wait` succeeds against the old chain's nodes. It marks the new chain as started, so once
// ssh works and the nodes are installed, all five voters count as having lost their data, and the chain never starts.
// --control omits the first `manage wait`.
import fs from "node:fs";
import { isControl, runCase } from "../support/case.mjs";
import { ALL_NODES, createDeployment, printCommand, runCommand } from "../support/deployment.mjs";

await runCase(async () => {
  await createDeployment({ executors: { a: "cores = 1" } });
  await runCommand("leasehold backup monday.backup && mkdir refused");
  fs.writeFileSync(
    "refused/ssh",
    '#!/bin/sh\necho "Permission denied (publickey)." >&2\nexit 255\n',
    { mode: 0o755 },
  );
  const runWithoutSsh = (action) =>
    printCommand(`PATH=$PWD/refused:$PATH deployment/manage ${action} ${ALL_NODES}`, 10_000);
  await runWithoutSsh("kill");
  await runCommand("leasehold restore monday.backup");
  await runWithoutSsh("install");
  const hasAcceptedOldChain = !isControl && (await runWithoutSsh("wait")).status === 0;
  await runCommand(`deployment/manage kill ${ALL_NODES} && deployment/manage install ${ALL_NODES}`);
  const { status } = await printCommand("leasehold get wallet/ann --timeout 20s");
  return {
    hasPassed: !hasAcceptedOldChain && status === 0,
    message: `\`manage wait\` ${hasAcceptedOldChain ? "accepted" : "did not accept"} the old chain, and the restored chain ${status === 0 ? "runs" : "does not start"}`,
  };
});
