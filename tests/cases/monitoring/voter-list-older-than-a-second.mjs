// `/v1/voters` is at most a second old. Its cache is dated after the timeout of a silent voter, so it is up to 2 s old.
// --control cuts off no voter.
import { isControl, runCase, sleep } from "../support/case.mjs";
import { createDeployment, runCommand } from "../support/deployment.mjs";

await runCase(async () => {
  await createDeployment();
  const getJson = async (path) =>
    JSON.parse(
      await runCommand(
        `curl -s --cacert deployment/monitoring/ca.pem https://ledger-1.example.net:7100/v1/${path}`,
      ),
    );
  if (!isControl)
    await runCommand(
      "leasehold transfer-leadership --to ledger-1 && ssh root@ledger-5.example.net ip link set eth0 down",
    );
  let maxLagBlocks = 0;
  for (let attempt = 0; attempt < 40; attempt++, await sleep(50)) {
    const { height } = await getJson("status");
    maxLagBlocks = Math.max(
      maxLagBlocks,
      height - (await getJson("voters")).voters[0].status.height,
    );
  }
  return {
    hasPassed: maxLagBlocks <= 3,
    message: `the node's own entry was up to ${maxLagBlocks} blocks of 400 ms old`,
  };
});
