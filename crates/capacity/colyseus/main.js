// Usage: node main.js CORE SECONDS ROOMS...
// Prints a table row for each number of rooms, which one Colyseus process on CORE serves.

import { fork } from "node:child_process";
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { checkRules } from "./rules.js";

const [LOAD_PROCESS_COUNT, WARMUP_MS] = [4, 3000];
const [core, seconds, ...roomCounts] = process.argv.slice(2).map(Number);

/** @type {(child: import("node:child_process").ChildProcess, request?: number) => Promise<any>} */
async function receiveMessage(child, request) {
  if (request !== undefined) child.send(request);
  return (await once(child, "message"))[0];
}

/** @param {number} roomCount */
async function measureLoad(roomCount) {
  const pinned = { execPath: "taskset", execArgv: ["-c", `${core}`, process.execPath] };
  const server = fork(new URL("server.js", import.meta.url), pinned);
  const port = await receiveMessage(server);
  const loads = Array.from({ length: LOAD_PROCESS_COUNT }, (_, index) => {
    const share = Math.floor((roomCount + index) / LOAD_PROCESS_COUNT);
    return fork(new URL("players.js", import.meta.url), [port, share]);
  });
  for (const child of [server, ...loads]) child.on("exit", (code) => code && process.exit(code));
  await Promise.all(loads.map((load) => receiveMessage(load)));
  await sleep(WARMUP_MS);
  const [start, before] = [performance.now(), await receiveMessage(server, 0)];
  const samples = await Promise.all(loads.map((load) => receiveMessage(load, seconds)));
  const after = await receiveMessage(server, 0);
  const cpuMs = (after.user + after.system - before.user - before.system) / 1000;
  const cores = cpuMs / (performance.now() - start);
  for (const child of [server, ...loads]) child.kill("SIGKILL");

  const latencies = samples.flatMap((sample) => sample.latencies).sort((a, b) => a - b);
  const p99 = latencies[Math.floor(latencies.length * 0.99)] ?? Infinity;
  const ticks = samples.reduce((sum, sample) => sum + sample.tickFraction, 0) / samples.length;
  const figures = [cores.toFixed(2), `${(100 * ticks).toFixed(1)}%`, p99.toFixed(1)];
  console.log(`| Colyseus | ${roomCount} | ${figures.join(" | ")} |`);
}

checkRules();
for (const roomCount of roomCounts) await measureLoad(roomCount);
