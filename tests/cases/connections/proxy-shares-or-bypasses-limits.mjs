// Behind the nginx of `leasehold init`, a ledger node, an executor and a relay each allow 20 connections per host. Each
// client address must get its own 20, and no more with a forged X-Forwarded-For, through the proxy or directly.
// No path may reach a server or a port that the host list does not route.
import { once } from "node:events";
import fs from "node:fs";
import https from "node:https";
import { createVerdict, log, pollUntil, runCase, runShell } from "../support/case.mjs";
import { editToml } from "../support/cluster.mjs";
import { tryCommand } from "../support/deployment.mjs";
import { PROXY_URL, createProxiedDeployment } from "../support/nginx-deployment.mjs";

const LIMIT = 20;
const TARGETS = [
  { node: "archive-1", path: "/archives/archive-1", direct: "archive-1.example.net:7100" },
  { node: "executor-a", path: "/executors/executor-a-1", direct: "game-a.example.net:7300" },
  { node: "relay-1", path: "/relays/relay-1", direct: "relay-1.example.net:7050" },
];
const CLIENT_ADDRESSES = ["10.213.0.201", "10.213.0.202", "10.213.0.203"];

function lowerLimits() {
  for (const { node } of TARGETS)
    editToml(`deployment/nodes/${node}/node.toml`, (config) => {
      (config.limits ?? config).max_connections_per_host = LIMIT;
    });
}

/** Returns the upgraded socket, or undefined. Each request names another forged address. */
function openSocket(baseUrl, localAddress, index) {
  const headers = {
    connection: "upgrade",
    upgrade: "websocket",
    "sec-websocket-version": 13,
    "sec-websocket-key": "AAAAAAAAAAAAAAAAAAAAAA==",
    "x-forwarded-for": index % 2 ? `192.0.2.${index}` : "127.0.0.1",
  };
  const ca = fs.readFileSync("deployment/profiles/game/ca.pem");
  const request = https.get(`${baseUrl}/v1/socket`, { headers, ca, localAddress, agent: false });
  return new Promise((resolve) => {
    request.on("upgrade", (_, socket) => resolve(socket.on("error", () => {}).resume()));
    request.on("response", (response) => resolve(void response.resume()));
    request.on("error", () => resolve());
  });
}

async function openSockets(baseUrl, localAddress) {
  const attempts = Array.from({ length: 2 * LIMIT }, (_, index) =>
    openSocket(baseUrl, localAddress, index),
  );
  return (await Promise.all(attempts)).filter(Boolean);
}

await runCase(async () => {
  await createProxiedDeployment(lowerLimits);
  for (const address of CLIENT_ADDRESSES) runShell(`ip address add ${address}/24 dev switch`);
  const violations = [];
  for (const { node, path, direct } of TARGETS) {
    // Together, because a node closes a socket that has sent no handshake for 5 s.
    const urls = [PROXY_URL + path, PROXY_URL + path, `https://${direct}`];
    const groups = await Promise.all(
      urls.map((url, index) => openSockets(url, CLIENT_ADDRESSES[index])),
    );
    const counts = groups.map((sockets) => sockets.length);
    log(node, counts);
    if (counts.some((count) => count !== LIMIT)) violations.push(`${node} accepted ${counts}`);
    await Promise.all(
      groups.flat().map((socket) => socket.closed || once(socket.destroy(), "close")),
    );
    if (!(await pollUntil(3000, () => openSocket(urls[0], CLIENT_ADDRESSES[0], 0))))
      violations.push(`${node} still counts closed connections`);
  }
  for (const path of [
    "/executors/executor-c-1/v1/socket",
    "/executors/game-a.example.net:7600/metrics",
    "/executors/executor-a-1/metrics",
    "/executors/executor-a-1/../../metrics",
    "/archives/archive-3/v1/socket",
    "/archives/archive-1/metrics",
    "/relays/ledger-1.example.net:7200/v1/socket",
    "//ledger-1.example.net:7200/",
    "/%6detrics",
  ]) {
    const curl = "curl -s --path-as-is --cacert issuer.pem -o /dev/null -w '%{http_code}'";
    const { stdout } = await tryCommand(`${curl} '${PROXY_URL}${path}'`);
    if (stdout !== "404") violations.push(`${path} answered ${stdout}`);
  }
  return createVerdict(violations, `each address got ${LIMIT} connections`);
});
