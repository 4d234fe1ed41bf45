// On Kubernetes, the voters' containers keep restarting, so `manage kill` cannot copy their last principals, which a restore
// needs to keep a withdrawn key withdrawn. It must copy them, or else fail and leave the release, so that it can be repeated.
// `--control` has running containers.
import fs from "node:fs";
import { isControl, runCase, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { createManage } from "../support/kubectl.mjs";

await runCase({ timeoutMs: 120_000 }, async () => {
  const cluster = await Cluster.create({ executorCount: 1, genesis: {} });
  const runManage = createManage(cluster);
  await cluster.startNodes(cluster.voters);
  await waitUntil("the last principals", 30_000, () =>
    cluster.voters.every((node) => fs.existsSync(`${node.data_dir}/last-principals.toml`)),
  );
  const { exitCode } = await runManage("kill", isControl ? {} : { FAILED_POD: "*" });
  const copyCount = fs.readdirSync("deployment/last-principals").length;
  const isUninstalled = fs.existsSync(`${cluster.directory}/helm.log`);
  return {
    hasPassed: copyCount === cluster.voters.length || (exitCode !== 0 && !isUninstalled),
    message: `manage kill made ${copyCount} copies, ${isUninstalled ? "uninstalled" : "kept"} the release, and exited with ${exitCode}`,
  };
});
