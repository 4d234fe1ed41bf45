/** The start and the end of a name, for the workloads that do not test those themselves. */
import { Transaction } from "@leasehold/client";
import { ignoreRefusal, sleep, waitUntil } from "./support.js";

/** The ways to recover from an executor's failure that the ledger offers. */
export const RECOVERY_TERMS = [
  {},
  {},
  { reassign: true },
  { reassign: true },
  { standby: true },
  { standby: true },
  { standby: true, reassign: true },
  { recoveryTimeoutMs: 20000 },
];

/** Repeats `delegate` until it has a definite result. Returns no handle if it was refused or ended. */
export async function startName(client, name, options) {
  for (let isUnknown = false; ; await sleep(100)) {
    try {
      return await client.delegate(name, options);
    } catch (error) {
      ignoreRefusal(error);
      isUnknown ||= error.code === "outcome_unknown";
      if (!isUnknown || error.code === "stale_delegation") return;
    }
  }
}

/** Records `revoke`, a call that revokes the delegation of `handle`, with the last number that it can name. */
export async function recordRevoke({ recordEvent }, name, handle, revoke) {
  const { at: start } = recordEvent("revoke", { name });
  await revoke().finally(() =>
    recordEvent("revoke_result", { name, start, delegation: handle.number }),
  );
}

/** True for about half of the names, so that both kinds of handle meet faults. It draws no random number. */
export const isSubscribed = (name) =>
  [...name].reduce((sum, character) => sum + character.codePointAt(0), 0) % 2 === 0;

/**
 * Returns a function that records the last keys of the subscribed `handle`, once its name has ended.
 * They decide a join whose outcome is unknown, and are null if the handle reported missed updates.
 */
export function trackFinalKeys({ recordEvent }, name, handle) {
  let isCurrent = true;
  handle.addListener((event) => {
    if (event.type === "updates_dropped") isCurrent = false;
    else if ("state" in event) isCurrent = true;
  });
  return async () => {
    await waitUntil(`the close of ${name}`, 180000, () =>
      Promise.race([handle.closed, sleep(1000)]),
    );
    recordEvent("final_keys", {
      name,
      keys: isCurrent && isSubscribed(name) ? [...handle.state.keys] : null,
    });
  };
}

/** Abandons `name` unless it has an outcome. `integerKey` is one of its keys, with 8 bytes or more. */
export function endName(context, name, integerKey) {
  const { client } = context;
  return waitUntil(`the outcome of ${name}`, 180000, async () => {
    const info = await client.getDelegation(name).catch((error) => {
      if (error.code !== "not_found") throw error;
    });
    if (!info || info.end?.continuation.type === "terminal") return true;
    if (info.end) {
      // A change to one of its keys abandons a resumable delegation.
      await client.write(new Transaction().add(integerKey, 0));
    } else {
      const handle = await client.attach(name, { slot: null });
      await recordRevoke(context, name, handle, () => handle.abandon()).finally(() =>
        handle.close(),
      );
    }
  });
}
