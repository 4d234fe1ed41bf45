// An ssh connection that ends during `manage restart` leaves a truncated /usr/local/bin/leasehold,
// because the remote `cat` takes the closed input for the end of the file. The node then cannot start again.
// --control does not interrupt the connection.
import fs from "node:fs";
import { isControl, runCase } from "../support/case.mjs";
import { createDeployment, printCommand, runCommand, tryCommand } from "../support/deployment.mjs";

await runCase(async () => {
  await createDeployment();
  // Like sshd without a terminal, this closes the remote command's input and sends it no signal.
  fs.mkdirSync("interrupted");
  fs.writeFileSync(
    "interrupted/ssh",
    `#!/bin/sh\nhead -c 5000000 | ${process.cwd()}/bin/ssh "$@"\nexit 255\n`,
    { mode: 0o755 },
  );
  await printCommand(
    `${isControl ? "" : "PATH=$PWD/interrupted:$PATH"} deployment/manage restart ledger-1`,
  );
  const byteCount = fs.statSync("hosts/ledger-1.example.net/bin/leasehold").size;
  await runCommand("ssh root@ledger-1.example.net systemctl restart leasehold-ledger-1.service");
  const { status } = await tryCommand("deployment/manage wait ledger-1", 15_000);
  return {
    hasPassed: status === 0,
    message: `the installed binary has ${byteCount} bytes, and ledger-1 ${status === 0 ? "starts" : "cannot start"} again`,
  };
});
