/** Shows what the page knows. */

import { BASE_HEALTH, Board } from "./board.js";
import { findElement, setText } from "./elements.js";
import {
  ENTRY_FEE,
  HOUSE,
  isDefeated,
  MAX_TICKS,
  TICK_MS,
  type Session,
  type World,
} from "./records.js";

const MAX_CHAT_LENGTH = 200;
const MAX_CHAT_LINES = 100;

export interface Model {
  session: Session;
  /** The match on the boards, which stays there after its end. */
  matchName?: string;
  /** The executor's state, and the ledger's last checkpoint of it. */
  live: World;
  committed: World;
  balance?: bigint;
  swordOwner?: string;
  isSwordLocked?: boolean;
  executor?: string;
  standby?: string | null;
  isConnected: boolean;
  /** The other slots that the executor hears, once this page has joined. */
  connectedSlots?: ReadonlySet<number>;
  /** The actions that await the game server's answer. */
  pendingActions: Set<string>;
  /** The last event or refusal, until it expires or the player acts. */
  notice?: string;
  /** The services whose last request failed. */
  unreachableServices: Set<string>;
}

const createBoard = (id: string): Board =>
  new Board(document.querySelector(`svg#${id}`) as SVGSVGElement);
export const liveBoard = createBoard("live");
const ledgerBoard = createBoard("committed");

export const formatTicks = (tickCount: number): string =>
  `${((tickCount * TICK_MS) / 1000).toFixed(1)} s`;

const isSpectating = ({ session: { match }, live }: Model): boolean =>
  match !== undefined && !live.isFinished && isDefeated(live, match.slot);

export const isFighting = ({ session: { match }, live }: Model): boolean =>
  !live.isFinished && live.seats.some(({ slot, health }) => slot === match?.slot && health > 0);

/** Derives the text from its causes, so that it ends with them. */
function describeNotice(model: Model): string {
  const [service] = model.unreachableServices;
  if (service !== undefined) return `The ${service} does not answer.`;
  const defeat = isSpectating(model) ? "You are defeated. Wait for the result, or play again." : "";
  return model.notice ?? model.session.result ?? defeat;
}

function describeStatus({ session, live, isConnected }: Model): string {
  if (session.lobby) return "Lobby: open another tab to add a player, or start and pay the fee";
  if (live.isFinished) return "Finished";
  if (!session.match) return "No match";
  if (!isConnected) return live.tick > 0 ? "Reconnecting…" : "Connecting…";
  return `${String(Math.ceil(((MAX_TICKS - live.tick) * TICK_MS) / 1000))} s left`;
}

/** A line is only ever text, because another player's page may send any bytes. */
export function appendChatLine({ live }: Model, writer: number | null, payload: Uint8Array): void {
  const line = document.createElement("li");
  const seat = live.seats.find(({ slot }) => slot === writer);
  const text = new TextDecoder().decode(payload).slice(0, MAX_CHAT_LENGTH);
  line.className = `slot-${String(writer ?? 0)}`;
  line.textContent = writer === null ? text : `${seat?.name ?? "…"}: ${text}`;
  const log = findElement("chat-log");
  log.append(line);
  if (log.childElementCount > MAX_CHAT_LINES) log.firstElementChild?.remove();
  log.scrollTop = log.scrollHeight;
}

function renderPlayers({ session, live, swordOwner, isConnected, connectedSlots }: Model): void {
  const isAbsent = (slot: number, name: string): boolean =>
    isConnected &&
    !live.isFinished &&
    ![session.name, HOUSE].includes(name) &&
    connectedSlots?.has(slot) === false;
  const createRow = (slot: number, name: string, status: string): HTMLElement => {
    // A match has the sword only if its player owned it when joining.
    const hasSword = name === (session.lobby ? swordOwner : live.swordOwner);
    const labels = [name === session.name && "you", hasSword && "sword"].filter(Boolean);
    const row = document.createElement("li");
    row.className = `slot-${String(slot)}`;
    row.textContent = `${name}${labels.length > 0 ? ` (${labels.join(", ")})` : ""}: ${status}`;
    return row;
  };
  const rows =
    session.lobby?.map((name, index) => createRow(index + 1, name, "ready")) ??
    live.seats.map(({ slot, name, health }) => {
      const orders = live.orders.get(slot);
      const gold = orders ? `, ${String(orders.gold)} gold` : "";
      const base = `base ${String(Math.ceil((100 * health) / BASE_HEALTH))}%${gold}`;
      const absence = isAbsent(slot, name) ? ", reconnecting…" : "";
      return createRow(slot, name, health > 0 ? base + absence : "defeated");
    });
  findElement("players").replaceChildren(...rows);
}

let primaryControlId: string | undefined;

/** Moves the focus when the control of the next step changes, since the previous one is hidden. */
function focusPrimaryControl(id: string | undefined): void {
  if (id !== undefined && id !== primaryControlId) findElement(id).focus({ preventScroll: true });
  primaryControlId = id;
}

function renderButtons(model: Model): void {
  const { session, live, balance, swordOwner, pendingActions } = model;
  const { match, lobby, name } = session;
  const orders = match && live.orders.get(match.slot);
  const hasBase = isFighting(model);
  const isShown = {
    play: !lobby && (!match || isSpectating(model)),
    refill: balance !== undefined && balance < ENTRY_FEE,
    start: Boolean(lobby),
    cancel: Boolean(lobby),
    buy: swordOwner === HOUSE,
    sell: swordOwner === name,
    "train-0": hasBase,
    "train-1": hasBase,
    surrender: hasBase,
    kill: Boolean(match),
    "kill-both": Boolean(match),
  };
  for (const [id, isVisible] of Object.entries(isShown)) {
    const button = findElement(id) as HTMLButtonElement;
    button.hidden = !isVisible;
    button.disabled = pendingActions.has(id);
    if (id.startsWith("train"))
      button.ariaPressed = String(id === `train-${String(orders?.unitKind)}`);
  }
  const id = hasBase ? "live" : (["play", "start"] as const).find((id) => isShown[id]);
  focusPrimaryControl(id !== undefined && pendingActions.has(id) ? undefined : id);
}

export function renderPage(model: Model): void {
  const { session, live, committed, swordOwner } = model;
  setText("notice", describeNotice(model));
  setText("name", session.name);
  setText("wallet", String(model.balance ?? "…"));
  setText("sword", `${swordOwner ?? "…"}${model.isSwordLocked ? ", locked in a match" : ""}`);
  setText("status", describeStatus(model));
  const placement = `${model.executor ?? "…"}, with ${model.standby ? `${model.standby} as standby` : "no standby yet"}`;
  setText("placement", session.match ? placement : "none");
  setText(
    "lag",
    session.match ? `${formatTicks(Math.max(live.tick - committed.tick, 0))} behind` : "",
  );
  liveBoard.draw(live, session.match?.slot);
  ledgerBoard.draw(committed, session.match?.slot);
  renderPlayers(model);
  findElement("chat").hidden = !session.match;
  Object.assign(findElement("replay"), {
    hidden: Boolean(session.match) || model.matchName === undefined,
    href: `watch#replay/${model.matchName ?? ""}`,
  });
  renderButtons(model);
}
