/** A writer for one delegation, and a summary of what the ledger reverted. */
import { Transaction, log, sleep } from "./case.mjs";
import { requestJson } from "./http.mjs";

/** Applies `createTransaction()` every `periodMs`. Returns counters that it keeps updating. */
export async function startMatch(
  client,
  name,
  keys,
  periodMs,
  createTransaction = () => new Transaction().add(keys[0], 1),
  options = {},
) {
  const handle = await client.delegate(name, {
    keys,
    autoRevoke: false,
    bufferBytes: 1 << 26,
    ...options,
  });
  const match = { name, appliedCount: 0, committedCount: 0, rolledBackCount: 0, hasEnded: false };
  handle.addListener((event) => {
    if (event.type !== "ended") return;
    match.hasEnded = true;
    log(`${name} ended`);
  });
  (async () => {
    while (!match.hasEnded) {
      const applied = await handle.apply(createTransaction());
      match.appliedCount += 1;
      applied.committed.then(
        () => (match.committedCount += 1),
        () => (match.rolledBackCount += 1),
      );
      await sleep(periodMs);
    }
  })().catch(() => {});
  return match;
}

export async function listReverts(node) {
  return (await requestJson(`${node.http}/v1/blocks`)).body.reverts;
}
