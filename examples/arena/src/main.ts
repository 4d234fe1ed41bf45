/** Starts a temporary cluster and the game server, and serves the page on loopback. */

import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer, type IncomingMessage } from "node:http";
import type { AddressInfo } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { Client, RefusedError } from "@leasehold/client";
import { DevCluster, loadProfile } from "@leasehold/client/node";
import { Game, GameError, type Player } from "./game.js";
import { CHAIN_HEADER, STALE_PAGE_STATUS } from "./records.js";

const EXECUTOR_RESTART_DELAY_MS = 2000;
const PRESENCE_INTERVAL_MS = 500;
const FILES = new Map([
  ["/", { path: "../public/index.html", type: "text/html; charset=utf-8" }],
  ["/arena.css", { path: "../public/arena.css", type: "text/css" }],
  ["/play.js", { path: "pages/play.js", type: "text/javascript" }],
  ["/watch", { path: "../public/watch.html", type: "text/html; charset=utf-8" }],
  ["/watch.css", { path: "../public/watch.css", type: "text/css" }],
  ["/watch.js", { path: "pages/watch.js", type: "text/javascript" }],
]);
/** The SDK compiles WebAssembly, and connects to the nodes over WebSocket. */
const SECURITY_POLICY =
  "default-src 'self'; script-src 'self' 'wasm-unsafe-eval'; connect-src 'self' ws://127.0.0.1:*; img-src data:";

interface Reply {
  status: number;
  type: string;
  body: Buffer | string;
}

const binary =
  process.env.LEASEHOLD_BINARY ??
  fileURLToPath(new URL("../../../target/release/leasehold", import.meta.url));
// The third executor takes over when the two of a match are killed.
const cluster = await DevCluster.start(binary, ["--executors=3", "--archives=1", "--relays=1"]);
const profile = await loadProfile(cluster.profilePath);
const client = new Client(profile);
let game: Game;
let isKilling = false;

/** Each is followed by the player's session. */
const ACTIONS = new Map<string, (player: Player) => Promise<void>>([
  ["/session", () => Promise.resolve()],
  ["/play", (player) => game.joinMatch(player)],
  ["/start", (player) => game.startMatch(player)],
  ["/cancel", (player) => game.leaveLobby(player)],
  ["/buy", (player) => game.tradeSword(player, true)],
  ["/sell", (player) => game.tradeSword(player, false)],
  ["/refill", (player) => game.refillWallet(player)],
  ["/kill", (player) => killExecutors(player, false)],
  ["/kill-both", (player) => killExecutors(player, true)],
]);

async function killExecutors({ seat }: Player, includesStandby: boolean): Promise<void> {
  if (!seat) throw new GameError("You are in no match.");
  if (isKilling) throw new GameError("An executor is still restarting.");
  isKilling = true;
  try {
    const { executor, standby } = await client.getDelegation(seat.match.name);
    if (standby === null) throw new GameError("Wait until the match has a standby again.");
    const names = includesStandby ? [standby, executor] : [executor];
    for (const name of names) cluster.signalNode(name, "SIGKILL");
    await sleep(EXECUTOR_RESTART_DELAY_MS);
    for (const name of names) await cluster.restartNode(name);
  } finally {
    isKilling = false;
  }
}

/** Returns a sentence for the player. */
function describeError(error: unknown): string {
  if (error instanceof GameError) return error.message;
  const refusal = error instanceof RefusedError ? error.refusal : undefined;
  if (refusal?.type === "operation_failed" && refusal.value.cause.type === "insufficient_balance") {
    const { balance, amount } = refusal.value.cause.value;
    return `That costs ${String(amount)} coins, and you have ${String(balance)}.`;
  }
  console.error(error);
  return "That did not work. Try again in a moment.";
}

async function handleRequest({ url = "", method, headers }: IncomingMessage): Promise<Reply> {
  const createJson = (status: number, value: object): Reply => ({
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
  const { chainId, ledgerUrls, archiveUrls, relays } = profile;
  if (url === "/settings") return createJson(200, { chainId, ledgerUrls, archiveUrls, relays });
  if (url === "/broadcasts") return createJson(200, { chainId, broadcasts: game.broadcasts });
  const action = ACTIONS.get(url);
  // Only the page itself may act, not another site that the browser has open.
  if (!action || method !== "POST" || !listOrigins().includes(headers.origin ?? ""))
    return createJson(404, { error: `Open ${listOrigins().join(" or ")}.` });
  // A restart creates another chain, which a tab with the old settings could not show.
  if ((headers[CHAIN_HEADER] ?? chainId) !== chainId)
    return createJson(STALE_PAGE_STATUS, { error: "The game server has restarted." });
  try {
    const player = await game.findPlayer(headers.authorization ?? "");
    await action(player);
    return createJson(200, game.describeSession(player));
  } catch (error) {
    return createJson(409, { error: describeError(error) });
  }
}

const server = createServer((request, response) => {
  void handleRequest(request).then(({ status, type, body }) =>
    response
      .writeHead(status, { "content-type": type, "content-security-policy": SECURITY_POLICY })
      .end(body),
  );
});

function listOrigins(): [string, string] {
  const port = String((server.address() as AddressInfo).port);
  return [`http://127.0.0.1:${port}`, `http://localhost:${port}`];
}

try {
  game = await Game.start(client, await readFile(new URL("program.wasm", import.meta.url)));
  setInterval(() => void game.removeAbsentPlayers(), PRESENCE_INTERVAL_MS);
  await once(server.listen(Number(process.env.PORT ?? 0), "127.0.0.1"), "listening");
  console.log(`Play at ${listOrigins()[0]}\nDashboard: ${profile.ledgerUrls[0] ?? ""}`);
  await Promise.race([once(process, "SIGINT"), once(process, "SIGTERM")]);
} finally {
  await cluster.stop();
}
process.exit();
