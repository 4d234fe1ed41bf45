// Stands in for the kubelet of every node: runs the scheduled pods, probes them and ends them.
// It prints a line for each event. A container that exits by itself is not restarted.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { callApi, sendRequest } from "./api.mjs";
import { createVolumes, startContainer } from "./container.mjs";
import { refreshRecords, startDnsServer } from "./dns.mjs";

const POLL_MS = 200;
/** The latest version of each pod, by UID. */
const pods = new Map();
let hostNumber = 1;

/** Each pod gets an address that no other has had. */
function createNetwork() {
  const [name, address] = [`pod${++hostNumber}`, `10.213.0.${hostNumber}`];
  const script = `
    touch pods/${name}.net && unshare --net=pods/${name}.net ip link add eth0 type veth peer ${name} netns 1
    ip link set ${name} master switch up
    nsenter --net=pods/${name}.net sh -ec 'ip link set lo up; ip address add ${address}/24 dev eth0; ip link set eth0 up'`;
  execFileSync("sh", ["-ec", script]);
  return { networkPath: `pods/${name}.net`, address, link: name };
}

async function runProbe({ httpGet, timeoutSeconds }, container, address) {
  const { containerPort } = container.ports.find((port) => port.name === httpGet.port);
  const url = `${httpGet.scheme}://${address}:${containerPort}${httpGet.path}`;
  const options = { headers: { connection: "close" }, timeoutMs: timeoutSeconds * 1000 };
  return (await sendRequest(url, options).catch(() => ({}))).status === 200;
}

/** Calls `report` with true after each success, and with false from `failureThreshold` failures on. */
async function repeatProbe(probe, container, address, { isDone, report }) {
  for (let failureCount = 0; probe && !isDone(); await sleep(probe.periodSeconds * 1000)) {
    failureCount = (await runProbe(probe, container, address)) ? 0 : failureCount + 1;
    if (isDone() || (failureCount > 0 && failureCount < probe.failureThreshold)) continue;
    await report(failureCount === 0);
  }
}

class Pod {
  constructor(object) {
    this.object = object;
    const { name, namespace } = object.metadata;
    this.path = `/api/v1/namespaces/${namespace}/pods/${name}`;
  }

  logEvent(event) {
    console.log(new Date().toISOString(), this.object.metadata.name, event);
  }

  async setStatus(isReady, containerStatuses) {
    const lastTransitionTime = new Date().toISOString();
    const conditions = [{ type: "Ready", status: isReady ? "True" : "False", lastTransitionTime }];
    const { address } = this.network;
    const addresses = { podIP: address, podIPs: [{ ip: address }] };
    const status = { phase: "Running", ...addresses, conditions, containerStatuses };
    await callApi(`${this.path}/status`, "PATCH", { status });
  }

  async probeContainer(container, hasExited) {
    const { address } = this.network;
    let [hasStarted, wasReady] = [false, false];
    await repeatProbe(container.startupProbe, container, address, {
      isDone: () => hasStarted || hasExited(),
      report: (isHealthy) => (hasStarted = isHealthy),
    });
    repeatProbe(container.livenessProbe, container, address, {
      isDone: hasExited,
      report: (isHealthy) => isHealthy || this.logEvent("FAILED its liveness probe"),
    });
    await repeatProbe(container.readinessProbe, container, address, {
      isDone: hasExited,
      report: async (isReady) => {
        if (isReady === wasReady) return;
        wasReady = isReady;
        this.logEvent(isReady ? "ready" : "unready");
        await this.setStatus(isReady);
      },
    });
  }

  async runContainer(container, sandbox) {
    const { pid, exitCode } = await startContainer(this.object, container, sandbox);
    fs.writeFileSync(`pods/${this.object.metadata.name}.pid`, `${pid}`);
    this.logEvent(`started ${container.name}`);
    let [code, stopTimeMs, isSignalled] = [];
    exitCode.then((result) => (code = result));
    const hasExited = () => code !== undefined;
    if (container.readinessProbe) {
      const state = { running: { startedAt: new Date().toISOString() } };
      const { name, image } = container;
      await this.setStatus(false, [
        { name, image, imageID: "", ready: false, restartCount: 0, state },
      ]);
      this.probeContainer(container, hasExited);
    }
    const sendSignal = (signal) => fs.existsSync(`/proc/${pid}`) && process.kill(pid, signal);
    for (; !hasExited(); await sleep(POLL_MS / 4)) {
      const { deletionTimestamp, deletionGracePeriodSeconds } = this.object.metadata;
      if (!deletionTimestamp) continue;
      stopTimeMs ??= performance.now();
      const elapsedS = (performance.now() - stopTimeMs) / 1000;
      if (elapsedS > deletionGracePeriodSeconds) {
        this.logEvent("KILLED at the end of its grace period");
        sendSignal("SIGKILL");
        await exitCode;
      } else if (!isSignalled && elapsedS >= (container.lifecycle?.preStop.sleep.seconds ?? 0)) {
        this.logEvent("signalled");
        isSignalled = true;
        sendSignal("SIGTERM");
      }
    }
    this.logEvent(`exited ${container.name} with ${code}`);
  }

  async runPod() {
    const { metadata, spec } = this.object;
    const isDeleted = () => this.object.metadata.deletionTimestamp;
    this.network = createNetwork();
    const volumes = await createVolumes(this.object, `pods/${metadata.name}-${metadata.uid}`);
    // A controller can create a last pod while its release is being deleted.
    while (!volumes && !isDeleted()) await sleep(POLL_MS);
    await this.setStatus(false);
    const sandbox = { ...this.network, volumes, logPath: `pods/${metadata.name}.log` };
    for (const container of [...(spec.initContainers ?? []), ...spec.containers]) {
      if (!isDeleted()) await this.runContainer(container, sandbox);
    }
    if (!isDeleted()) return this.logEvent("FAILED before its deletion");
    execFileSync("ip", ["link", "delete", this.network.link]);
    await callApi(this.path, "DELETE", { gracePeriodSeconds: 0 });
  }
}

startDnsServer();
for (;;) {
  const [{ items }] = await Promise.all([callApi("/api/v1/pods"), refreshRecords()]);
  for (const object of items.filter(({ spec }) => spec.nodeName)) {
    const { uid } = object.metadata;
    if (pods.has(uid)) pods.get(uid).object = object;
    else pods.set(uid, new Pod(object)).get(uid).runPod();
  }
  await sleep(POLL_MS);
}
