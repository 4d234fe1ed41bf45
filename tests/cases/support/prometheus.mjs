// Runs `prometheus`, or the program in $PROMETHEUS, with the deployment's configuration.
import { spawn } from "node:child_process";
import { waitUntil } from "./case.mjs";
import { runCommand } from "./deployment.mjs";

const queryApi = async (path) =>
  (await (await fetch(`http://127.0.0.1:9090/api/v1/${path}`)).json()).data;
export const querySeries = async (query) =>
  (await queryApi(`query?query=${encodeURIComponent(query)}`)).result;
export const listFiringAlerts = async () => [
  ...new Set(
    (await queryApi("alerts")).alerts
      .filter(({ state }) => state === "firing")
      .map(({ labels }) => labels.alertname),
  ),
];

export async function startPrometheus() {
  const program = process.env.PROMETHEUS ?? "prometheus";
  await runCommand(`${program} --version`);
  spawn(
    program,
    [
      "--config.file=deployment/monitoring/prometheus.yml",
      "--web.listen-address=127.0.0.1:9090",
      "--storage.tsdb.path=tsdb",
    ],
    { stdio: "ignore" },
  );
  await waitUntil(
    "Prometheus has scraped all nodes",
    60_000,
    async () => (await querySeries("up == 1").catch(() => [])).length === 7,
    { intervalMs: 200 },
  );
}

/** Returns those of `names` that do not fire within `timeoutMs`. */
export async function listSilentAlerts(names, timeoutMs) {
  const listSilent = async () => {
    const firing = await listFiringAlerts();
    return names.filter((name) => !firing.includes(name));
  };
  await waitUntil("the alerts fire", timeoutMs, async () => (await listSilent()).length === 0, {
    intervalMs: 200,
  }).catch(() => {});
  return listSilent();
}
