// An unknown parameter is an error. With --control, only paths that take other parameters are tried.
import { createVerdict, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const { height } = await cluster.getJson("/v1/leases");
  const violations = [];
  for (const path of isControl
    ? ["leases", "quotas", "groups"]
    : ["status", "parameters", "blocks", `blocks/${height}`, "voters"]) {
    const { status } = await cluster.getJson(`/v1/${path}?chainid=0000000000000000`);
    if (status !== 400) violations.push(`/v1/${path} with a misspelt chain_id got ${status}`);
  }
  return createVerdict(violations, "every unknown parameter got 400");
});
