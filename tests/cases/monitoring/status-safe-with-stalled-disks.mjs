// `manage restart` restarts a voter only "when the other four are current".
// Two followers whose fdatasync hangs count as current, so the restart of a third voter stops the ledger.
// --control pauses those two followers instead, which `status` detects. Needs strace.
import { spawn } from "node:child_process";
import { isControl, runCase, sleep } from "../support/case.mjs";
import { GAME, createDeployment, printCommand, runCommand } from "../support/deployment.mjs";

await runCase(async () => {
  await createDeployment();
  await runCommand("leasehold transfer-leadership --to ledger-2");
  for (const name of ["ledger-4", "ledger-5"]) {
    const pid = await runCommand(`pgrep -f '^/usr/local/bin/leasehold ledger .*/${name}/'`);
    if (isControl) process.kill(Number(pid), "SIGSTOP");
    else
      spawn(
        "strace",
        [
          "-f",
          "-o",
          "/dev/null",
          "-e",
          "trace=fdatasync",
          "-e",
          "inject=fdatasync:delay_enter=300s",
          "-p",
          pid,
        ],
        { stdio: "ignore" },
      );
  }
  await sleep(Number(process.env.STALL_MS ?? 10_000));
  await runCommand(`leasehold put wallet/ann before ${GAME}`);
  await printCommand(
    "leasehold status | head -n 9; curl -s --cacert deployment/monitoring/ca.pem https://ledger-2.example.net:7100/metrics | grep ^leasehold_ledger_current_voters",
  );
  // The command keeps running, because ending its process group would also end the node.
  await Promise.race([printCommand("deployment/manage restart ledger-1"), sleep(15_000)]);
  const { status } = await printCommand(`leasehold put wallet/ann after --timeout 15s ${GAME}`);
  await printCommand(
    "leasehold status | head -n 9; curl -s --cacert deployment/monitoring/ca.pem https://ledger-1.example.net:7100/readyz",
  );
  return {
    hasPassed: status === 0,
    message: `the ledger ${status === 0 ? "commits" : "has stopped"} after \`manage restart ledger-1\``,
  };
});
