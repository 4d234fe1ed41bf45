// On Kubernetes, `manage start` loses its connection after the last voter got its permit, so the chain begins. The operator
// repeats the command. Later all volumes are lost, and `manage start` must refuse to begin that chain again.
// `--control` keeps the connection.
import fs from "node:fs";
import { isControl, log, pollUntil, runCase, sleep } from "../support/case.mjs";
import { Cluster, editToml } from "../support/cluster.mjs";
import { createManage } from "../support/kubectl.mjs";

await runCase({ timeoutMs: 180_000 }, async () => {
  const cluster = await Cluster.create({ executorCount: 1, genesis: {} });
  const { voters } = cluster;
  for (const node of voters)
    editToml(node.config, (config) => (config.requires_start_command = true));
  const runManage = createManage(cluster);
  const getHeight = async () => (await cluster.getStatus(voters[0]))?.height;
  for (const node of voters) cluster.startNode(node);
  log(await runManage("start", isControl ? {} : { DISCONNECTED_POD: "game-ledger-5" }));
  await cluster.waitUntilReady(voters);
  await sleep(3000);
  log(await runManage("start"));
  const firstHeight = await getHeight();

  for (const node of voters) await cluster.stopNode(node);
  for (const node of voters) fs.rmSync(node.data_dir, { recursive: true });
  for (const node of voters) cluster.startNode(node);
  const { exitCode, output } = await runManage("start");
  const secondHeight = await pollUntil(15_000, getHeight);
  return {
    hasPassed: exitCode !== 0 && !secondHeight,
    message: `the chain had height ${firstHeight}, and has ${secondHeight ?? 0} on empty volumes: ${output}`,
  };
});
