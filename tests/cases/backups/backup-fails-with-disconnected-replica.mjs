// `backup` always chooses a replica that answers, and fails if that replica is cut off from the five healthy voters.
// --control does not cut it off.
import { isControl, runCase, sleep } from "../support/case.mjs";
import { createDeployment, printCommand, runCommand, startHost } from "../support/deployment.mjs";

await runCase(async () => {
  await startHost("replica-1");
  await createDeployment({ footer: '[[replica]]\nnumber = 1\nhost = "replica-1.example.net"' });
  if (!isControl)
    await runCommand(
      `for address in $(awk '/ledger-/ { print $1 }' /etc/hosts); do ssh root@replica-1.example.net ip route add blackhole $address; done`,
    );
  await sleep(5000);
  await printCommand("leasehold status | head -n 10");
  const { status } = await printCommand("leasehold backup monday.backup");
  return { hasPassed: status === 0, message: `\`backup\` exited with ${status}` };
});
