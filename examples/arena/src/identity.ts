/**
 * Chooses the tab's player. `localStorage` has the secret of each player of this browser, with the
 * time when its tab closed, and an open tab holds a Web Lock on its secret.
 */

const KEY_PREFIX = "arena/player/";
/** A reloaded page may start before the browser has released its previous lock. */
const RELOAD_LOCK_TIMEOUT_MS = 2000;

/** Returns whether the lock was granted. It is then held until the page unloads. */
function acquireLock(key: string, options: LockOptions): Promise<boolean> {
  return new Promise((resolve) => {
    navigator.locks
      .request(key, options, (lock) => {
        resolve(lock !== null);
        return lock && new Promise(() => undefined);
      })
      .catch(() => {
        resolve(false);
      });
  });
}

async function acquireKey(): Promise<string> {
  const previousKey = sessionStorage.getItem(KEY_PREFIX);
  const signal = AbortSignal.timeout(RELOAD_LOCK_TIMEOUT_MS);
  if (previousKey !== null && (await acquireLock(previousKey, { signal }))) return previousKey;
  const keys = Object.keys(localStorage).filter((key) => key.startsWith(KEY_PREFIX));
  keys.sort(
    (left, right) => Number(localStorage.getItem(right)) - Number(localStorage.getItem(left)),
  );
  for (const key of keys) if (await acquireLock(key, { ifAvailable: true })) return key;
  const newKey = KEY_PREFIX + crypto.randomUUID();
  await acquireLock(newKey, {});
  return newKey;
}

/** Returns this tab's secret before a reload, or else that of the last closed tab, or a new one. */
export async function acquireSecret(): Promise<string> {
  const key = await acquireKey();
  const storeKey = (): void => {
    localStorage.setItem(key, String(Date.now()));
  };
  sessionStorage.setItem(KEY_PREFIX, key);
  storeKey();
  addEventListener("pagehide", storeKey);
  return key.slice(KEY_PREFIX.length);
}
