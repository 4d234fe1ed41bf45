// Runs `leasehold bench` with TLS over TCP, over WebSocket, and over WebSocket through nginx, in turn. It prints the
// processor time per transaction of each process, and the p99 ack. No run may have a violation. It takes 4 minutes.
// Options: --client (per_player or match_server), --matches, --rounds.
import fs from "node:fs";
import {
  BINARY,
  createVerdict,
  getOption,
  log,
  runCase,
  runShell,
  sleep,
} from "../support/case.mjs";
import { editToml } from "../support/cluster.mjs";
import { WEBSOCKET_SETTINGS, startNginx } from "../support/nginx.mjs";
import { createTlsCluster } from "../support/tls.mjs";

const [CLIENT, MATCH_COUNT] = [getOption("client", "per_player"), getOption("matches", 60)];
const [WARMUP_S, DURATION_S, TICKS_PER_S] = [8, 10, 10];
const TRANSACTIONS_PER_S = MATCH_COUNT * TICKS_PER_S * (CLIENT === "per_player" ? 5 : 1);
const SCENARIO = `name = "proxy-cost"
seed = 1
warmup_s = ${WARMUP_S}
duration_s = ${DURATION_S}
drain_s = 10
[cluster]
executor_count = 1
[[match_group]]
count = ${MATCH_COUNT}
lifetime_s = [100000, 100000]
ticks_per_s = ${TICKS_PER_S}
update_offset = "fixed"
client = "${CLIENT}"
[expect]
max_violations = 0
`;

function readProcessorMicroseconds(pid) {
  const readThread = (thread) =>
    Number(fs.readFileSync(`/proc/${pid}/task/${thread}/schedstat`, "utf8").split(" ")[0]);
  return fs
    .readdirSync(`/proc/${pid}/task`)
    .reduce((sum, thread) => sum + readThread(thread) / 1000, 0);
}

async function measureRun(cluster, pids) {
  const { directory, profilePath } = cluster;
  fs.writeFileSync(`${directory}/scenario.toml`, SCENARIO);
  const startTime = Math.ceil(Date.now() / 1000) + 6;
  const options = [
    "--profile",
    profilePath,
    "--start-at",
    startTime,
    "--report",
    `${directory}/report.json`,
  ];
  const bench = cluster.spawnProcess(
    [BINARY, "bench", `${directory}/scenario.toml`, ...options],
    `${directory}/logs/bench.log`,
  );
  const processes = Object.entries({ client: bench.pid, ...pids });
  await sleep((startTime + WARMUP_S + 1) * 1000 - Date.now());
  const startValues = processes.map(([, pid]) => readProcessorMicroseconds(pid));
  await sleep((DURATION_S - 2) * 1000);
  const costs = processes.map(([name, pid], index) => {
    const microseconds = readProcessorMicroseconds(pid) - startValues[index];
    return `${name} ${(microseconds / (DURATION_S - 2) / TRANSACTIONS_PER_S).toFixed(1)} µs`;
  });
  const [exitCode] = await bench.exited;
  const report = fs.readFileSync(`${directory}/report.json`, "utf8");
  const latencies = report.match(/"(applied_p(50|99)_ms|tick_fraction)": [\d.]+/g);
  return { exitCode, summary: [...costs, ...new Set(latencies)].join(", ") };
}

await runCase(async () => {
  const cluster = await createTlsCluster();
  const [executor] = cluster.executors;
  const certificate = `${cluster.directory}/tls/${executor.name}`;
  await cluster.startNodes(cluster.voters);
  const nginx = await startNginx(
    cluster,
    `listen 127.0.0.1:8443 ssl; ssl_certificate ${certificate}.pem; ssl_certificate_key ${certificate}.key;
    ssl_protocols TLSv1.3; proxy_ssl_protocols TLSv1.3;
    location / { proxy_pass https://${executor.address}; ${WEBSOCKET_SETTINGS} }`,
  );
  const addresses = {
    tcp: executor.address,
    websocket: `https://${executor.address}`,
    nginx: "https://127.0.0.1:8443",
  };
  const violations = [];
  for (let round = 0; round < getOption("rounds", 3); round++)
    for (const [transport, address] of Object.entries(addresses)) {
      editToml(executor.config, (config) => (config.public_address = address));
      await cluster.startNodes([executor]);
      const { exitCode, summary } = await measureRun(cluster, {
        executor: executor.pid,
        nginx: nginx.pid,
      });
      log(`${transport}: ${summary}`);
      if (exitCode !== 0)
        violations.push(`${transport}: ${runShell(`tail -5 ${cluster.directory}/logs/bench.log`)}`);
      await cluster.stopNode(executor, "SIGTERM");
    }
  return createVerdict(violations, "no run had a violation");
});
