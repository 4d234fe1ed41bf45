/** Starts a temporary cluster and the game server, and serves the page on loopback. */

import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer, type IncomingMessage } from "node:http";
import type { AddressInfo } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { Client, LeaseholdError } from "@leasehold/client";
import { DevCluster, loadProfile } from "@leasehold/client/node";
import { Game } from "./game.js";

const EXECUTOR_RESTART_DELAY_MS = 1000;
const FILES = new Map([
  ["/", { path: "../public/index.html", type: "text/html; charset=utf-8" }],
  ["/bundle.js", { path: "bundle.js", type: "text/javascript" }],
]);

const binary =
  process.env.LEASEHOLD_BINARY ??
  fileURLToPath(new URL("../../../target/release/leasehold", import.meta.url));
const cluster = await DevCluster.start(binary);
const profile = await loadProfile(cluster.profilePath);
const client = new Client(profile);
const game = new Game(client);

const ACTIONS = new Map<string, () => Promise<unknown>>([
  [
    "/settings",
    () => Promise.resolve({ chainId: profile.chainId, ledgerUrls: profile.ledgerUrls }),
  ],
  ["/join", () => game.joinMatch()],
  ["/sell", () => game.tradeSword("player")],
  ["/buy", () => game.tradeSword("merchant")],
  ["/kill", killExecutor],
]);

async function killExecutor(): Promise<string> {
  const name = await game.getExecutor();
  cluster.signalNode(name, "SIGKILL");
  await sleep(EXECUTOR_RESTART_DELAY_MS);
  await cluster.restartNode(name);
  return name;
}

async function handleRequest({
  url = "",
  method,
  headers,
}: IncomingMessage): Promise<{ status: number; type: string; body: Buffer | string }> {
  const createJson = (status: number, value: object) => ({
    status,
    type: "application/json",
    body: JSON.stringify(value),
  });
  const file = FILES.get(url);
  if (file)
    return {
      status: 200,
      type: file.type,
      body: await readFile(new URL(file.path, import.meta.url)),
    };
  const action = ACTIONS.get(url);
  // Only the page itself may act, not another site that the browser has open.
  if (!action || method !== "POST" || headers.origin !== origin)
    return createJson(404, { error: `open ${origin}` });
  try {
    return createJson(200, { result: await action() });
  } catch (error) {
    const code = error instanceof LeaseholdError ? error.code : undefined;
    return createJson(code === undefined ? 500 : 409, { error: (error as Error).message, code });
  }
}

const server = createServer((request, response) => {
  void handleRequest(request).then(({ status, type, body }) =>
    response.writeHead(status, { "content-type": type }).end(body),
  );
});
let origin = "";
try {
  await game.createAccounts();
  await once(server.listen(Number(process.env.PORT ?? 0), "127.0.0.1"), "listening");
  origin = `http://127.0.0.1:${String((server.address() as AddressInfo).port)}`;
  console.log(`Play at ${origin}\nDashboard: ${profile.ledgerUrls[0] ?? ""}`);
  await Promise.race([once(process, "SIGINT"), once(process, "SIGTERM")]);
} finally {
  await cluster.stop();
}
process.exit();
