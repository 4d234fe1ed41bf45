/**
 * Browsers delay new WebSockets after failed ones: Firefox those to one server, by up to a minute, and
 * Chromium all of the page's. So the SDK waits for a server that keeps failing with HTTP requests.
 */

/** The failed WebSockets to one URL before it is probed. They cause a delay of under a second. */
const MAX_FAILURE_COUNT = 2;
/** A WebSocket is still attempted this often, in case only probes fail. Firefox forgets a failure sooner. */
const ATTEMPT_INTERVAL_MS = 75_000;

/**
 * By requested URL, the WebSockets to `socketUrl` since the last one that opened. All clients of a
 * page share its throttle.
 */
const failures = new Map<string, { count: number; timeMs: number; socketUrl: string }>();
/** A page that is isolated gets no response from another origin. */
let canProbe = !(globalThis as { crossOriginIsolated?: boolean }).crossOriginIsolated;

function handlePolicyViolation({ effectiveDirective }: SecurityPolicyViolationEvent): void {
  if (/^(connect|default)-src/.test(effectiveDirective)) canProbe = false;
}

export function recordSuccess(url: string): void {
  failures.delete(url);
}

/** A `createSocket` that varies `socketUrl` is not probed, since its next server may be another. */
export function recordFailure(url: string, socketUrl = url): void {
  const last = failures.get(url);
  const count = last?.socketUrl === socketUrl ? last.count + 1 : 1;
  failures.set(url, { count, timeMs: performance.now(), socketUrl });
}

/** Returns nothing if a WebSocket may be attempted at once. The promise rejects if `url` gives no response. */
export function probeServer(url: string, signal: AbortSignal): Promise<void> | undefined {
  const { count, timeMs, socketUrl } = failures.get(url) ?? { count: 0, timeMs: 0, socketUrl: url };
  if (!canProbe || count < MAX_FAILURE_COUNT || performance.now() - timeMs >= ATTEMPT_INTERVAL_MS)
    return undefined;
  if ("addEventListener" in globalThis)
    addEventListener("securitypolicyviolation" as "error", handlePolicyViolation as EventListener);
  const options = { mode: "no-cors", cache: "no-store", credentials: "omit", signal } as const;
  // The next attempt skips the probe, whose round trips may have used up this one's time.
  return fetch(socketUrl.replace(/^ws/, "http"), options).then(() => void failures.delete(url));
}
