/** The page. It has no key: it plays with a token and reads the ledger like any spectator. */

import {
  Client,
  EndedError,
  LeaseholdError,
  RolledBackError,
  Transaction,
  type ClientOptions,
  type Delegation,
  type HandleEvent,
  type Records,
  type State,
} from "@leasehold/client";
import { COLUMN_COUNT, KEYS, MATCH_KEYS, movePosition, ROW_COUNT } from "./rules.js";

const MAX_NOTICES = 50;
const RETRY_DELAY_MS = 1000;
const STEPS = new Map<string, [number, number]>([
  ["ArrowLeft", [-1, 0]],
  ["ArrowRight", [1, 0]],
  ["ArrowUp", [0, -1]],
  ["ArrowDown", [0, 1]],
]);

function findElement(selector: string): HTMLElement {
  const element = document.querySelector<HTMLElement>(selector);
  if (!element) throw new Error(`the page has no ${selector}`);
  return element;
}

function addNotice(text: string, kind = "info"): void {
  const list = findElement("#notices");
  list.prepend(Object.assign(document.createElement("li"), { textContent: text, className: kind }));
  list.children[MAX_NOTICES]?.remove();
}

function showError(error: unknown): void {
  const hadNoEffect = error instanceof LeaseholdError && error.code !== "outcome_unknown";
  addNotice(`${hadNoEffect ? "Refused" : "Error"}: ${(error as Error).message}`, "warning");
}

async function callServer<T>(path: string): Promise<T> {
  const { result, error, code } = (await (await fetch(path, { method: "POST" })).json()) as {
    result: T;
    error?: string;
    code?: string;
  };
  if (error !== undefined)
    throw code === undefined ? new Error(error) : new LeaseholdError(code, error);
  return result;
}

function renderPanel(panel: string, records: Records | State, caption: string): void {
  for (const name of ["player", "bot", "coin"] as const) {
    const position = records.getValue(KEYS[name]);
    const piece = findElement(`${panel} .${name}`);
    const [column = 0, row = 0] = position ?? [];
    piece.hidden = !position;
    piece.dataset.position = [column, row].join();
    piece.style.left = `${String((100 * column) / COLUMN_COUNT)}%`;
    piece.style.top = `${String((100 * row) / ROW_COUNT)}%`;
  }
  for (const name of ["playerScore", "botScore", "playerWallet", "botWallet", "pool"] as const) {
    findElement(`${panel} .${name}`).textContent = String(records.getInteger(KEYS[name]));
  }
  findElement(`${panel} .sword`).textContent = records.getText(KEYS.sword);
  findElement(`${panel} .caption`).textContent = caption;
}

for (const panel of ["#live", "#ledger"])
  findElement(panel).append((findElement("#panel") as HTMLTemplateElement).content.cloneNode(true));
const client = new Client(await callServer<ClientOptions>("/settings"));
let match: Delegation | undefined;

function handleEvent(event: HandleEvent): void {
  if ("state" in event) {
    renderPanel(
      "#live",
      event.state,
      `delegation ${String(event.state.delegation)}, sequence ${String(event.state.sequence)}`,
    );
  }
  if (event.type === "rolled_back") {
    addNotice(
      `Rolled back to the checkpoint at sequence ${String(event.state.sequence)}.`,
      "warning",
    );
  } else if (event.type === "opened") {
    // Moves that were made on the lost state stay refused until the new state is on the screen.
    match?.acknowledgeRollback();
    addNotice(`Playing on delegation ${String(event.state.delegation)}.`);
  } else if (event.type === "closed") {
    match = undefined;
    if (!(event.reason instanceof EndedError)) showError(event.reason);
  }
}

async function joinMatch(): Promise<void> {
  match?.close();
  match = undefined;
  const joined = (match = await client.join(await callServer<string>("/join"), {
    subscribe: true,
  }));
  joined.addListener((event) => {
    if (match === joined) handleEvent(event);
  });
  handleEvent({ type: "opened", state: joined.state });
}

async function showLedger(): Promise<void> {
  const render = (records: Records): void => {
    const lock = records.getDelegation(KEYS.pool);
    const status = lock
      ? `checkpoint ${String(lock.sequence)} of delegation ${String(lock.number)}`
      : "not delegated";
    renderPanel("#ledger", records, `block ${String(records.height)}, ${status}`);
  };
  // A watch ends with `gap` after the tab was suspended, and a read fails during a long outage.
  for (;;) {
    try {
      render(await client.read(MATCH_KEYS));
      for await (const { height } of client.watch({ prefix: "" }))
        render(await client.read(MATCH_KEYS, { minHeight: height }));
    } catch (error) {
      showError(error);
      await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
    }
  }
}

async function showOutcomes(): Promise<void> {
  for await (const { name, outcome } of client.followOutcomes()) {
    const winner =
      outcome.type === "finished" ? new TextDecoder().decode(outcome.value) : undefined;
    addNotice(
      winner ? `${name} paid its pool to the ${winner}.` : `${name} ended: ${outcome.type}.`,
      "outcome",
    );
  }
}

const BUTTONS: Record<string, () => Promise<string | undefined>> = {
  "#play": () => joinMatch().then(() => undefined),
  "#sell": () => callServer("/sell").then(() => "Sold the sword."),
  "#buy": () => callServer("/buy").then(() => "Bought the sword."),
  "#kill": () =>
    callServer<string>("/kill").then((name) => `Killed ${name}. Its lease expires within 6 s.`),
};
for (const [selector, action] of Object.entries(BUTTONS)) {
  findElement(selector).onclick = () =>
    action().then((notice) => {
      if (notice) addNotice(notice);
    }, showError);
}

document.onkeydown = (event) => {
  const step = STEPS.get(event.key);
  const position = match?.state.getValue(KEYS.player);
  if (!step || !position) return;
  event.preventDefault();
  match
    ?.apply(new Transaction().patch(KEYS.player, 0, movePosition(position, ...step)))
    .catch((error: unknown) => {
      if (!(error instanceof RolledBackError || error instanceof EndedError)) showError(error);
    });
};

await Promise.all([showLedger(), showOutcomes()]).catch(showError);
