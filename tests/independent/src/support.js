import { createHash } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

export { sleep };

export function ignoreRefusal(error) {
  if (typeof error.code !== "string") throw error;
}

/** A random source that depends only on `seed`. */
export function createRandom(seed) {
  let counter = 0;
  const drawInteger = (limit) =>
    createHash("md5").update(`${seed}/${counter++}`).digest().readUInt32LE() % limit;
  return {
    drawInteger,
    pick: (values) => values[drawInteger(values.length)],
    shuffle: (values) =>
      values
        .map((value) => [drawInteger(2 ** 32), value])
        .sort(([left], [right]) => left - right)
        .map(([, value]) => value),
  };
}

/** Returns the first truthy result of `probe`. An error of `probe` counts as a falsy result. */
export async function waitUntil(description, timeoutMs, probe) {
  const deadline = performance.now() + timeoutMs;
  let cause;
  while (performance.now() < deadline) {
    try {
      const result = await probe();
      if (result) return result;
    } catch (error) {
      cause = error;
    }
    await sleep(100);
  }
  throw new Error(`Timeout after ${timeoutMs} ms waiting for ${description}`, { cause });
}

/** Returns the response body, or undefined if the request fails or times out. */
export async function fetchJson(url, timeoutMs = 5000, token = undefined) {
  try {
    const headers = token ? { Authorization: `Bearer ${token}` } : {};
    const response = await fetch(url, { headers, signal: AbortSignal.timeout(timeoutMs) });
    const body = await response.json();
    return response.ok ? body : undefined;
  } catch {
    return undefined;
  }
}
