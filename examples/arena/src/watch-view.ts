/** Shows what the spectators' page knows. */

import { BASE_HEALTH, Board } from "./board.js";
import { findElement, setText } from "./elements.js";
import type { Playback } from "./playback.js";
import { SPECTATOR_DELAY_MS, TICK_MS, type Broadcast, type World } from "./records.js";

export const MODES = ["live", "delayed", "replay"] as const;
export type Mode = (typeof MODES)[number];

export interface WatchModel {
  /** The newest first. */
  broadcasts: Broadcast[];
  matchName?: string;
  mode: Mode;
  world: World;
  playback?: Playback;
  /** The delayed view has passed the match's last transaction. */
  hasEnded?: boolean;
  problem?: string;
  isServerUnreachable?: boolean;
}

const DELAY = `${String(SPECTATOR_DELAY_MS / 1000)} s`;
const EXPLANATIONS: Record<Mode, string> = {
  live: "A player could open this view, so it has only the ledger's public records: the bases and the mines, as of each checkpoint. The armies are private.",
  delayed: `Every army, ${DELAY} after the players. This page's token reads nothing younger, on any node.`,
  replay: `Every committed tick, from the archive's recording, up to ${DELAY} ago. The lines over the slider are the armies' sizes.`,
};
/** The chart has a point for each of these. */
const CHART_STEP_TICKS = 5;

const board = new Board(document.querySelector("svg#field") as SVGSVGElement);
/** What each list was last built from. A link that is replaced during a click loses that click. */
const listSources = new Map<string, string>();

function renderList<Row>(id: string, rows: Row[], createItem: (row: Row) => Element): void {
  const source = JSON.stringify(rows);
  if (listSources.get(id) !== source) findElement(id).replaceChildren(...rows.map(createItem));
  listSources.set(id, source);
}

function createElement<Tag extends keyof HTMLElementTagNameMap>(
  tag: Tag,
  properties: Partial<HTMLElementTagNameMap[Tag]>,
  ...children: (Node | string)[]
): HTMLElementTagNameMap[Tag] {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

function formatClock(tick: number): string {
  const seconds = Math.floor((tick * TICK_MS) / 1000);
  return `${String(Math.floor(seconds / 60))}:${String(seconds % 60).padStart(2, "0")}`;
}

/** A unit that an enemy sees is also in that one's list. */
const countUnits = ({ units }: World, slot: number): number =>
  new Set(units.filter((unit) => unit.slot === slot).map(({ id }) => id)).size;

function describeBanner(model: WatchModel, broadcast?: Broadcast): string {
  const { mode, world, hasEnded, playback } = model;
  if (!broadcast) return "No match has started. Play one in another tab.";
  const hasPlayedAll = playback?.isLoaded && playback.tick === playback.lastTick;
  if (world.isFinished || hasEnded || hasPlayedAll) return broadcast.result ?? "The match is over.";
  if (mode === "live") return broadcast.result ?? "The armies are hidden while live.";
  return world.seats.length > 0 ? "" : `This view starts ${DELAY} after the match.`;
}

function renderSeats({ world }: WatchModel): void {
  const rows = world.seats.map(({ slot, name, health }) => {
    const gold = world.orders.get(slot)?.gold;
    const army = `${String(countUnits(world, slot))} units, ${String(gold)} gold`;
    const base = `base ${String(Math.ceil((100 * health) / BASE_HEALTH))}%`;
    const status = health === 0 && world.tick > 0 ? "defeated" : gold === undefined ? base : army;
    return { slot, name, health, status };
  });
  renderList("seats", rows, ({ slot, name, health, status }) =>
    createElement(
      "li",
      { className: `slot-${String(slot)}` },
      createElement("b", {}, name),
      createElement("small", {}, status),
      createElement("progress", { max: BASE_HEALTH, value: health, ariaLabel: `${name}'s base` }),
    ),
  );
}

function renderBroadcasts({ broadcasts, matchName }: WatchModel): void {
  const rows = broadcasts.map((broadcast) => ({
    ...broadcast,
    isShown: broadcast.name === matchName,
  }));
  renderList("matches", rows, ({ name, playerNames, result, isShown }) => {
    const link = createElement(
      "a",
      { href: `#${result ? "replay" : "delayed"}/${name}`, ariaCurrent: isShown ? "true" : null },
      createElement("b", {}, playerNames.join(" vs ")),
      createElement("small", { className: result ? "" : "running" }, result ? "Replay" : "Watch"),
    );
    return createElement("li", {}, link);
  });
}

function renderTransport({ worlds, tick, lastTick, speed, isPaused }: Playback): void {
  Object.assign(findElement("slider"), {
    max: lastTick,
    value: tick,
    ariaValueText: formatClock(tick),
  });
  setText("pause", isPaused ? "Play" : "Pause");
  setText("speed", `${String(speed)}×`);
  setText("time", `${formatClock(tick)} / ${formatClock(lastTick)}`);
  const samples = worlds.filter((_, index) => index % CHART_STEP_TICKS === 0);
  const lines = (worlds.at(-1)?.seats ?? []).map(({ slot }) => ({
    slot,
    counts: samples.map((world) => countUnits(world, slot)),
  }));
  const height = Math.max(...lines.flatMap(({ counts }) => counts), 1);
  const viewBox = [0, -height, Math.max(lastTick / CHART_STEP_TICKS, 1), height];
  findElement("chart").setAttribute("viewBox", viewBox.join(" "));
  renderList("chart", lines, ({ slot, counts }) => {
    const path = document.createElementNS("http://www.w3.org/2000/svg", "path");
    const points = counts.map((count, index) => [index, -count].join(","));
    path.setAttribute("d", `M0,0 ${points.join(" ")}V0`);
    path.setAttribute("class", `slot-${String(slot)}`);
    return path;
  });
}

export function renderWatchPage(model: WatchModel): void {
  const { broadcasts, matchName, mode, world, playback } = model;
  for (const other of MODES) {
    const link = findElement(`mode-${other}`) as HTMLAnchorElement;
    link.ariaCurrent = other === mode && matchName !== undefined ? "true" : null;
    if (matchName !== undefined) link.href = `#${other}/${matchName}`;
  }
  const clock =
    mode === "delayed" ? `${formatClock(world.tick)}, ${DELAY} behind` : formatClock(world.tick);
  const problem = model.isServerUnreachable ? "The game server does not answer." : model.problem;
  setText("status", problem ?? (playback || world.seats.length === 0 ? "" : clock));
  setText(
    "banner",
    describeBanner(
      model,
      broadcasts.find(({ name }) => name === matchName),
    ),
  );
  setText("explanation", matchName === undefined ? "" : EXPLANATIONS[mode]);
  findElement("stage").dataset.mode = mode;
  findElement("stage").toggleAttribute("data-paused", playback?.isPaused ?? false);
  findElement("transport").hidden = !playback;
  board.draw(world);
  renderSeats(model);
  renderBroadcasts(model);
  if (playback) renderTransport(playback);
}
