/** Shows what the page knows. */

import { BASE_HEALTH, Board } from "./board.js";
import { ENTRY_FEE, HOUSE, MAX_TICKS, TICK_MS, type Session, type World } from "./records.js";

export const EMPTY_WORLD: World = { phase: "lobby", tick: 0, mineSlots: [], seats: [], units: [] };

export interface Model {
  session: Session;
  /** The executor's state, and the ledger's last checkpoint of it. */
  live: World;
  committed: World;
  balance?: bigint;
  swordOwner?: string;
  isSwordLocked?: boolean;
  executor?: string;
  standby?: string | null;
  isConnected: boolean;
  /** The actions that await the game server's answer. */
  pendingActions: Set<string>;
}

export const findElement = (id: string): HTMLElement => document.getElementById(id) as HTMLElement;
const createBoard = (id: string): Board =>
  new Board(document.querySelector(`svg#${id}`) as SVGSVGElement);
export const liveBoard = createBoard("live");
const ledgerBoard = createBoard("committed");

function setText(id: string, text: string): void {
  const element = findElement(id);
  if (element.textContent !== text) element.textContent = text;
}

export function showNotice(text: string): void {
  setText("notice", text);
}

export const formatTicks = (tickCount: number): string =>
  `${((tickCount * TICK_MS) / 1000).toFixed(1)} s`;

function describeStatus({ session, live, isConnected }: Model): string {
  if (!session.match) return live.phase === "finished" ? "Finished" : "No match";
  if (!isConnected) return "Reconnecting…";
  if (live.phase === "lobby") return "Lobby: open another tab to add a player, or start";
  return `${String(Math.ceil(((MAX_TICKS - live.tick) * TICK_MS) / 1000))} s left`;
}

function renderPlayers({ session, live, swordOwner }: Model): void {
  const rows = live.seats.map(({ slot, name, health, gold }) => {
    const row = document.createElement("li");
    const labels = [
      name === session.name && "you",
      name === swordOwner && name !== HOUSE && "sword",
    ].filter(Boolean);
    const base =
      health > 0
        ? `base ${String(Math.ceil((100 * health) / BASE_HEALTH))}%, ${String(gold)} gold`
        : "defeated";
    row.className = `slot-${String(slot)}`;
    row.textContent = `${name}${labels.length > 0 ? ` (${labels.join(", ")})` : ""}: ${live.phase === "lobby" ? "ready" : base}`;
    return row;
  });
  findElement("players").replaceChildren(...rows);
}

function renderButtons({ session, live, balance, swordOwner, pendingActions }: Model): void {
  const { match, name } = session;
  const seat = live.seats.find(({ slot }) => slot === match?.slot);
  const isFighting = live.phase === "battle" && seat !== undefined && seat.health > 0;
  const isInLobby = seat !== undefined && live.phase === "lobby";
  const isShown = {
    play: !match,
    refill: balance !== undefined && balance < ENTRY_FEE,
    start: isInLobby,
    cancel: isInLobby,
    buy: swordOwner === HOUSE,
    sell: swordOwner === name,
    "train-0": isFighting,
    "train-1": isFighting,
    surrender: isFighting,
    kill: Boolean(match),
    "kill-both": Boolean(match),
  };
  for (const [id, isVisible] of Object.entries(isShown)) {
    const button = findElement(id) as HTMLButtonElement;
    button.hidden = !isVisible;
    button.disabled = pendingActions.has(id);
    if (id.startsWith("train"))
      button.ariaPressed = String(id === `train-${String(seat?.unitKind)}`);
  }
}

export function renderPage(model: Model): void {
  const { session, live, committed, swordOwner } = model;
  setText("name", session.name);
  setText("wallet", String(model.balance ?? "…"));
  setText("sword", `${swordOwner ?? "…"}${model.isSwordLocked ? ", locked in a match" : ""}`);
  setText("status", describeStatus(model));
  const placement = `${model.executor ?? "…"}, with ${model.standby ? `${model.standby} as standby` : "no standby yet"}`;
  setText("placement", session.match ? placement : "none");
  setText(
    "lag",
    live.phase === "battle" ? `${formatTicks(Math.max(live.tick - committed.tick, 0))} behind` : "",
  );
  liveBoard.draw(live, session.match?.slot);
  ledgerBoard.draw(committed);
  renderPlayers(model);
  renderButtons(model);
}
