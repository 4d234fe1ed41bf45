/** Delays and drops the real packets between chosen hosts of a cluster with `bridge`. */
import { execFileSync, spawn } from "node:child_process";
import { fileURLToPath } from "node:url";
import { runShell, sleep } from "./case.mjs";

/** Returns `shapeLinks(hosts, peers, { delayMs, jitterMs, lossPercent })`, which acts on both directions and returns the inverse action. */
export async function startShaper(cluster) {
  const program = `${cluster.directory}/shape-frames`;
  const source = fileURLToPath(new URL("shape-frames.c", import.meta.url));
  execFileSync("cc", ["-O2", source, "-o", program]);
  const child = spawn(program, [`${cluster.nodes.length}`], { stdio: ["pipe", 1, 2] });
  await sleep(500);
  for (const { index } of cluster.nodes)
    runShell(`ip link set dev port${index} nomaster; ip link set dev out${index} nomaster`);
  return function shapeLinks(hosts, peers, { delayMs = 0, jitterMs = 0, lossPercent = 0 } = {}) {
    const settings = `${delayMs} ${jitterMs} ${lossPercent}`;
    for (const host of hosts.map(({ ip }) => ip.split(".")[3]))
      for (const peer of peers.map(({ ip }) => ip.split(".")[3]))
        child.stdin.write(`${host} ${peer} ${settings}\n${peer} ${host} ${settings}\n`);
    return () => void shapeLinks(hosts, peers);
  };
}
