/** The spectators' page. A player may open it too, so nothing that it gets has a current army. */

import { Client, EndedError, type ClientOptions } from "@leasehold/client";
import { Playback } from "./playback.js";
import { decodeWorld, EMPTY_WORLD, getMatchPrefix, type Broadcast } from "./records.js";
import { MODES, renderWatchPage, type Mode, type WatchModel } from "./watch-view.js";
import { findElement } from "./elements.js";

const POLL_INTERVAL_MS = 1000;
const RETRY_DELAY_MS = 3000;

const settings = (await (await fetch("settings")).json()) as ClientOptions;
const model: WatchModel = { broadcasts: [], mode: "delayed", world: EMPTY_WORLD };
/** Each view has its own, so closing it ends all of that view's requests. */
let client: Client | undefined;

type Viewer = (client: Client, broadcast: Broadcast, show: Show) => Promise<void>;
type Show = (changes: Partial<WatchModel>) => void;

/** Without a token, the ledger shows only the public records of each checkpoint. */
const watchLive: Viewer = async (client, { name }, show) => {
  const [prefix, values] = [getMatchPrefix(name), new Map<string, Uint8Array | null>()];
  const height = await client.getHeight();
  const showRecords = (records: Parameters<typeof decodeWorld>[0]): void => {
    records.keys.forEach((key, index) => values.set(key, records.values[index] ?? null));
    show({ world: decodeWorld({ keys: [...values.keys()], values: [...values.values()] }) });
  };
  for await (const page of client.listRecords(prefix)) showRecords(page);
  for await (const { records } of client.watch({ prefix }, height)) showRecords(records);
};

/** A relay serves the delayed token. The join waits until the match is as old as the delay. */
const watchDelayed: Viewer = async (client, { token }, show) => {
  const handle = await client.join(token, { subscribe: true });
  show({ world: decodeWorld(handle.state) });
  handle.addListener((event) => {
    if ("state" in event) show({ world: decodeWorld(event.state) });
    if (event.type === "connection")
      show({ problem: event.connectionState === "connected" ? undefined : "Reconnecting…" });
  });
  throw await handle.closed;
};

/** An archive serves the same token, also only up to its delay. */
const loadReplay: Viewer = async (client, { name, token }, show) => {
  const playback = new Playback((world) => {
    show({ world });
  });
  show({ playback });
  for await (const { state } of client.readRecording(name, { token, follow: true }))
    playback.addWorld(decodeWorld(state));
  playback.completeLoading();
};

const VIEWERS: Record<Mode, Viewer> = {
  live: watchLive,
  delayed: watchDelayed,
  replay: loadReplay,
};

/** Shows the view that the address names, as in `#delayed/match/1a2b`, or else the newest match. */
function openView(): void {
  const [, modeName, name] = /^#(\w+)\/(.+)/.exec(location.hash) ?? [];
  const broadcast = model.broadcasts.find((other) => other.name === name) ?? model.broadcasts[0];
  const mode =
    MODES.find((other) => other === modeName) ?? (broadcast?.result ? "replay" : "delayed");
  client?.close();
  model.playback?.stopTimer();
  const reset = { world: EMPTY_WORLD, playback: undefined, problem: undefined, hasEnded: false };
  Object.assign(model, { ...reset, mode, matchName: broadcast?.name });
  renderWatchPage(model);
  if (!broadcast) return;
  const current = (client = new Client(settings));
  const show: Show = (changes) => {
    if (client === current) renderWatchPage(Object.assign(model, changes));
  };
  VIEWERS[mode](current, broadcast, show).catch((error: unknown) => {
    if (error instanceof EndedError) {
      show({ hasEnded: true });
      return;
    }
    show({ problem: `Trying again: ${(error as Error).message}.` });
    setTimeout(() => {
      if (client === current) openView();
    }, RETRY_DELAY_MS);
  });
}

async function refreshBroadcasts(): Promise<void> {
  try {
    const response = await fetch("broadcasts");
    const { chainId, broadcasts } = (await response.json()) as {
      chainId: string;
      broadcasts: Broadcast[];
    };
    if (chainId !== settings.chainId) location.reload();
    Object.assign(model, { broadcasts, isServerUnreachable: false });
    if (model.matchName === undefined) openView();
  } catch {
    model.isServerUnreachable = true;
  }
  renderWatchPage(model);
  setTimeout(() => void refreshBroadcasts(), POLL_INTERVAL_MS);
}

addEventListener("hashchange", openView);
findElement("pause").addEventListener("click", () => model.playback?.togglePause());
findElement("speed").addEventListener("click", () => model.playback?.changeSpeed());
findElement("slider").addEventListener("input", ({ target }) =>
  model.playback?.seekTick((target as HTMLInputElement).valueAsNumber),
);
void refreshBroadcasts();
