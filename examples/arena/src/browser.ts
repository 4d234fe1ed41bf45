/** The page. It has no key: it reads the ledger, and sends commands to the executor with a token. */

import {
  Client,
  EndedError,
  LeaseholdError,
  type ClientOptions,
  type Delegation,
  type HandleEvent,
} from "@leasehold/client";
import { findElement } from "./elements.js";
import { acquireSecret } from "./identity.js";
import {
  CHAIN_HEADER,
  Command,
  decodeWorld,
  EMPTY_WORLD,
  getMatchPrefix,
  getWalletKey,
  STALE_PAGE_STATUS,
  SWORD_KEY,
  type Session,
} from "./records.js";
import {
  appendChatLine,
  formatTicks,
  isFighting,
  liveBoard,
  renderPage,
  type Model,
} from "./view.js";

const POLL_INTERVAL_MS = 400;
const NOTICE_DURATION_MS = 8000;
/** Start appears where Play was, so the second tap of a double tap would pay the fee. */
const START_DELAY_MS = 700;
/** How far each key shifts the army's target. */
const KEY_SHIFTS = new Map([
  ["ArrowLeft", [-50, 0]],
  ["ArrowRight", [50, 0]],
  ["ArrowUp", [0, -50]],
  ["ArrowDown", [0, 50]],
]);

const settings = (await (await fetch("settings")).json()) as ClientOptions;
const headers = { authorization: await acquireSecret(), [CHAIN_HEADER]: settings.chainId };

async function requestAction(action: string): Promise<Session> {
  const response = await fetch(action, { method: "POST", headers });
  if (response.status === STALE_PAGE_STATUS) location.reload();
  const body = (await response.json()) as Session & { error: string };
  if (!response.ok) throw new Error(body.error);
  return body;
}

const publicClient = new Client(settings);
const model: Model = {
  session: await requestAction("session"),
  live: EMPTY_WORLD,
  committed: EMPTY_WORLD,
  isConnected: false,
  pendingActions: new Set(),
  unreachableServices: new Set(),
};
/** Its client presents the token, so the ledger also shows it the player's private records. */
let connection: { token: string; client: Client; handle?: Delegation } | undefined;
let noticeTimer: ReturnType<typeof setTimeout> | undefined;
/** The token of the seat whose surrender has yet to commit. */
let surrenderToken: string | undefined;

const sleep = (delayMs: number): Promise<void> =>
  new Promise((resolve) => setTimeout(resolve, delayMs));

function setNotice(text?: string): void {
  model.notice = text;
  clearTimeout(noticeTimer);
  if (text !== undefined) noticeTimer = setTimeout(setNotice, NOTICE_DURATION_MS);
  renderPage(model);
}

function resetBoards(name?: string): void {
  model.matchName = name;
  model.live = model.committed = EMPTY_WORLD;
  model.executor = model.standby = undefined;
  findElement("chat-log").replaceChildren();
}

function closeConnection(): void {
  connection?.client.close();
  connection = undefined;
  model.isConnected = false;
}

async function delayStart(): Promise<void> {
  model.pendingActions.add("start");
  await sleep(START_DELAY_MS);
  model.pendingActions.delete("start");
  renderPage(model);
}

/** Makes the connection and the boards follow the game server's `session`. */
function applySession(session: Session): void {
  const { lobby, match } = session;
  if (match?.name !== model.session.match?.name) model.notice = undefined;
  if (lobby && !model.session.lobby) void delayStart();
  model.session = session;
  if (lobby) resetBoards();
  if (match?.token === connection?.token) return;
  closeConnection();
  if (match) void joinMatch(match);
}

async function joinMatch({ name, token }: NonNullable<Session["match"]>): Promise<void> {
  if (name !== model.matchName) resetBoards(name);
  const current: typeof connection = { token, client: new Client({ ...settings, token }) };
  connection = current;
  const handleCurrentEvent = (event: HandleEvent): void => {
    if (connection === current) handleEvent(event);
  };
  try {
    const handle = await current.client.join(token, { subscribe: true });
    current.handle = handle;
    if (connection === current) model.connectedSlots = handle.connectedSlots;
    handle.addListener(handleCurrentEvent);
    handleCurrentEvent({ type: "connection", connectionState: handle.connectionState });
    handleCurrentEvent({ type: "opened", state: handle.state });
  } catch (error) {
    handleCurrentEvent({ type: "closed", reason: error as LeaseholdError });
  }
}

function handleEvent(event: HandleEvent): void {
  const previousTick = model.live.tick;
  if ("state" in event) model.live = decodeWorld(event.state);
  if (event.type === "connection") model.isConnected = event.connectionState === "connected";
  if (event.type === "message") appendChatLine(model, event.writer, event.payload);
  if (event.type === "failed_over")
    setNotice(`${event.executor}, the standby, took over. Nothing was lost.`);
  if (event.type === "rolled_back") {
    connection?.handle?.acknowledgeRollback();
    const loss = formatTicks(Math.max(previousTick - model.live.tick, 0));
    const suffix = surrenderToken === connection?.token ? " Your surrender is sent again." : "";
    setNotice(
      `The match went back to its last checkpoint, which lost ${loss} of play and no coins.${suffix}`,
    );
  }
  // The next session has the result of an ended match, or else causes another join.
  if (event.type === "closed" && !(event.reason instanceof EndedError)) {
    closeConnection();
    setNotice(`This tab is rejoining the match: ${event.reason.message}.`);
  }
  renderPage(model);
}

function sendCommand(...bytes: number[]): void {
  connection?.handle?.call(Uint8Array.of(...bytes)).catch((error: unknown) => {
    // The handle's events explain the other failures.
    if (error instanceof LeaseholdError && error.code === "overloaded") setNotice(error.message);
  });
}

/** The text stays in its field unless the executor has passed it on. */
async function sendChatLine(input: HTMLInputElement): Promise<void> {
  const [text, handle] = [input.value, connection?.handle];
  if (text.trim() === "" || !handle) return;
  input.value = "";
  try {
    await handle.sendMessage(text);
  } catch (error) {
    input.value ||= text;
    setNotice(`Your message may not have arrived: ${(error as Error).message}.`);
  }
}

/** Unlike the other commands, a surrender is repeated after a refusal or a rollback until it commits. */
async function sendSurrender(): Promise<void> {
  const token = model.session.match?.token;
  if (token === undefined || token === surrenderToken) return;
  surrenderToken = token;
  while (model.session.match?.token === token) {
    const handle = model.isConnected && isFighting(model) ? connection?.handle : undefined;
    const call = handle?.call(Uint8Array.of(Command.Surrender));
    if (await call?.then(({ committed }) => committed).catch(() => undefined)) break;
    await sleep(POLL_INTERVAL_MS);
  }
  if (surrenderToken === token) surrenderToken = undefined;
}

async function runAction(action: string): Promise<void> {
  model.pendingActions.add(action);
  setNotice(undefined);
  try {
    applySession(await requestAction(action));
  } catch (error) {
    // The next poll reports a game server that does not answer.
    if (!(error instanceof TypeError)) setNotice((error as Error).message);
  }
  model.pendingActions.delete(action);
  renderPage(model);
}

async function readLedger(): Promise<void> {
  const wallet = getWalletKey(model.session.name);
  const records = await publicClient.read([wallet, SWORD_KEY]);
  model.balance = records.getInteger(wallet);
  model.swordOwner = records.getText(SWORD_KEY) ?? undefined;
  model.isSwordLocked = records.getDelegation(SWORD_KEY) !== null;
  const [name, current] = [model.matchName, connection];
  if (name === undefined) return;
  const isCurrent = (): boolean => name === model.matchName && current === connection;
  try {
    for await (const page of (current?.client ?? publicClient).listRecords(getMatchPrefix(name)))
      if (isCurrent()) model.committed = decodeWorld(page);
  } catch (error) {
    // Otherwise the client was closed during the read.
    if (isCurrent()) throw error;
  }
  // Without an executor, the ledger's records are the only ones.
  if (!model.session.match && isCurrent()) model.live = model.committed;
  if (!current?.handle) return;
  const { executor, standby, end } = await publicClient.getDelegation(current.handle.number);
  if (isCurrent()) Object.assign(model, { executor, standby: end ? null : standby });
}

async function pollService(service: string, refresh: () => Promise<void>): Promise<never> {
  for (;;) {
    await refresh().then(
      () => model.unreachableServices.delete(service),
      () => model.unreachableServices.add(service),
    );
    renderPage(model);
    await sleep(POLL_INTERVAL_MS);
  }
}

for (const action of ["play", "start", "cancel", "buy", "sell", "refill", "kill", "kill-both"])
  findElement(action).addEventListener("click", () => void runAction(action));
for (const kind of [0, 1]) {
  findElement(`train-${String(kind)}`).addEventListener("click", () => {
    sendCommand(Command.Train, kind);
  });
}
findElement("surrender").addEventListener("click", () => void sendSurrender());
findElement("chat").addEventListener("submit", (event) => {
  event.preventDefault();
  void sendChatLine(findElement("chat-text") as HTMLInputElement);
});
// The game server and the executor would otherwise notice a closed tab only by its silence.
addEventListener("pagehide", () => {
  closeConnection();
  if (model.session.lobby) void fetch("cancel", { method: "POST", headers, keepalive: true });
});
findElement("live").addEventListener("pointerdown", (event) => {
  const { x, y } = liveBoard.toFieldPoint(event);
  sendCommand(Command.Move, x, x >> 8, y, y >> 8);
});
addEventListener("keydown", (event) => {
  const shift = KEY_SHIFTS.get(event.key);
  if (event.target instanceof HTMLInputElement) return;
  if (!shift || event.altKey || event.metaKey || !isFighting(model)) return;
  event.preventDefault();
  sendCommand(Command.Shift, ...shift);
});

void pollService("ledger", readLedger);
void pollService("game server", () => requestAction("session").then(applySession));
