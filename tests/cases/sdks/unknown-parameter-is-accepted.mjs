// An unknown parameter is an error. With --control, only paths that take other parameters are tried.
import { isControl, runCase } from "../support/principal-cluster.mjs";

await runCase("every unknown parameter got 400", async (cluster) => {
  const { height } = await cluster.getJson("/v1/leases");
  const violations = [];
  for (const path of isControl
    ? ["leases", "quotas", "groups"]
    : ["status", "parameters", "blocks", `blocks/${height}`, "voters"]) {
    const { status } = await cluster.getJson(`/v1/${path}?chainid=0000000000000000`);
    if (status !== 400) violations.push(`/v1/${path} with a misspelt chain_id got ${status}`);
  }
  return violations;
});
