// After "Remove a read replica" for replica-1 of two, `status` and `manage restart` fail,
// because `status` uses the remaining replica's node index as an index into the profile's addresses.
// --control removes replica-2 instead.
import { isControl, runCase } from "../support/case.mjs";
import {
  createDeployment,
  printCommand,
  runCommand,
  startHost,
  tryCommand,
} from "../support/deployment.mjs";

const ATTEMPT_COUNT = 20;
await runCase(async () => {
  for (const number of [1, 2]) await startHost(`replica-${number}`);
  await createDeployment({
    footer: [1, 2]
      .map((number) => `[[replica]]\nnumber = ${number}\nhost = "replica-${number}.example.net"\n`)
      .join(""),
  });
  const removed = isControl ? 2 : 1;
  await runCommand(`sed -zi 's/\\[\\[replica]]\\nnumber = ${removed}\\n[^\\n]*\\n//' hosts.toml`);
  await runCommand(`leasehold init && deployment/manage remove replica-${removed}`);
  let failureCount = 0;
  for (let attempt = 0; attempt < ATTEMPT_COUNT; attempt++)
    failureCount += (await tryCommand("sleep 0.05; leasehold status")).status === 0 ? 0 : 1;
  await printCommand("leasehold status");
  const { status } = await printCommand("deployment/manage restart ledger-1");
  return {
    hasPassed: failureCount === 0 && status === 0,
    message: `${failureCount} of ${ATTEMPT_COUNT} status commands failed, and \`manage restart\` exited with ${status}`,
  };
});
