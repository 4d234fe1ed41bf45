/** The page. It has no key: it reads the ledger, and sends commands to the executor with a token. */

import {
  Client,
  EndedError,
  LeaseholdError,
  type ClientOptions,
  type Delegation,
  type HandleEvent,
} from "@leasehold/client";
import {
  Command,
  decodeWorld,
  describeOutcome,
  getMatchPrefix,
  getWalletKey,
  SWORD_KEY,
  type Session,
} from "./records.js";
import {
  EMPTY_WORLD,
  findElement,
  formatTicks,
  liveBoard,
  renderPage,
  showNotice,
  type Model,
} from "./view.js";

const LEDGER_POLL_INTERVAL_MS = 400;

/** Each tab is its own player, and stays that player across a reload. */
async function requestAction(action: string): Promise<Session> {
  const headers = { authorization: sessionStorage.getItem("secret") ?? "" };
  const response = await fetch(action, { method: "POST", headers });
  const body = (await response.json()) as Session & { error: string };
  if (!response.ok) throw new Error(body.error);
  sessionStorage.setItem("secret", body.secret);
  return body;
}

const client = new Client((await (await fetch("settings")).json()) as ClientOptions);
const model: Model = {
  session: await requestAction("session"),
  live: EMPTY_WORLD,
  committed: EMPTY_WORLD,
  isConnected: false,
  pendingActions: new Set(),
};
let handle: Delegation | undefined;
/** The match on the boards, which stays there after its end. */
let matchName: string | undefined;

async function joinMatch({ name, token }: NonNullable<Session["match"]>): Promise<void> {
  matchName = name;
  Object.assign(model, {
    live: EMPTY_WORLD,
    committed: EMPTY_WORLD,
    executor: undefined,
    isConnected: false,
  });
  showNotice("");
  try {
    handle = await client.join(token, { subscribe: true });
  } catch (error) {
    handleEvent({ type: "closed", reason: error as Error });
    return;
  }
  handle.addListener(handleEvent);
  model.isConnected = true;
  handleEvent({ type: "opened", state: handle.state });
}

function handleEvent(event: HandleEvent): void {
  const previousTick = model.live.tick;
  if ("state" in event) model.live = decodeWorld(event.state);
  if (event.type === "connection") model.isConnected = event.connectionState === "connected";
  if (event.type === "rolled_back") {
    handle?.acknowledgeRollback();
    const loss = formatTicks(Math.max(previousTick - model.live.tick, 0));
    showNotice(
      `The match went back to its last checkpoint, which lost ${loss} of play and no coins.`,
    );
  }
  if (event.type === "closed") {
    const { reason } = event;
    if (reason instanceof EndedError)
      showNotice(describeOutcome(reason.delegation, model.session.name));
    else showNotice(`This tab has left the match: ${reason.message}. Reload to return to it.`);
    handle = model.session.match = undefined;
  }
  renderPage(model);
}

function sendCommand(...bytes: number[]): void {
  handle?.call(Uint8Array.of(...bytes)).catch((error: unknown) => {
    // The handle's events explain the other failures.
    if (error instanceof LeaseholdError && error.code === "overloaded") showNotice(error.message);
  });
}

async function runAction(action: string): Promise<void> {
  model.pendingActions.add(action);
  renderPage(model);
  try {
    const { match } = await requestAction(action);
    // The game server may not have seen yet that the match on the boards has ended.
    if (match && match.name !== matchName) await joinMatch((model.session.match = match));
  } catch (error) {
    showNotice(
      error instanceof TypeError ? "The game server does not answer." : (error as Error).message,
    );
  }
  model.pendingActions.delete(action);
  renderPage(model);
}

async function readLedger(): Promise<void> {
  const [wallet, name, game] = [getWalletKey(model.session.name), matchName, handle];
  const records = await client.read([wallet, SWORD_KEY]);
  model.balance = records.getInteger(wallet);
  model.swordOwner = records.getText(SWORD_KEY) ?? undefined;
  model.isSwordLocked = records.getDelegation(SWORD_KEY) !== null;
  if (name === undefined) return;
  for await (const page of client.listRecords(getMatchPrefix(name))) {
    if (name === matchName) model.committed = decodeWorld(page);
  }
  // Without an executor, the ledger's records are the only ones.
  if (!model.session.match) model.live = model.committed;
  if (!game) return;
  const { executor, standby, end } = await client.getDelegation(game.number);
  if (!end && executor === model.standby)
    showNotice(`${executor}, the standby, took over. Nothing was lost.`);
  Object.assign(model, { executor, standby: end ? null : standby });
}

for (const action of ["play", "start", "cancel", "buy", "sell", "refill", "kill", "kill-both"])
  findElement(action).addEventListener("click", () => void runAction(action));
for (const kind of [0, 1]) {
  findElement(`train-${String(kind)}`).addEventListener("click", () => {
    sendCommand(Command.Train, kind);
  });
}
findElement("surrender").addEventListener("click", () => {
  sendCommand(Command.Surrender);
});
findElement("live").addEventListener("pointerdown", (event) => {
  const { x, y } = liveBoard.toFieldPoint(event);
  sendCommand(Command.Move, x, x >> 8, y, y >> 8);
});

showNotice(model.session.result ?? "");
if (model.session.match) void joinMatch(model.session.match);
for (;;) {
  renderPage(model);
  await readLedger().catch(() => {
    showNotice("The ledger does not answer.");
  });
  renderPage(model);
  await new Promise((resolve) => setTimeout(resolve, LEDGER_POLL_INTERVAL_MS));
}
