/**
 * Browsers delay new WebSockets after failed ones: Firefox those to one server, by up to a minute, and
 * Chromium all of the page's. So the SDK waits for a server that keeps failing with HTTP requests.
 */

/** The failed WebSockets to one URL before it is probed. They cause a delay of under a second. */
const MAX_FAILURE_COUNT = 2;
/** A WebSocket is still attempted this often, in case only probes fail. Firefox forgets a failure sooner. */
const ATTEMPT_INTERVAL_MS = 75_000;

/** The WebSockets to `socketUrl` since the last one that opened. */
interface Failures {
  socketUrl: string;
  count: number;
  timeMs: number;
  /** A probe has succeeded since the last failure. */
  mayAttempt?: boolean;
  /** A WebSocket has failed although a probe got a response, which may be a proxy's error page. */
  needsNodeResponse?: boolean;
}

/** By requested URL. All clients of a page share its throttle. */
const failures = new Map<string, Failures>();
/** A page that is isolated gets only the responses that permit its origin, as a node's do. */
const isIsolated = (globalThis as { crossOriginIsolated?: boolean }).crossOriginIsolated === true;
let canProbe = true;

function handlePolicyViolation({ effectiveDirective }: SecurityPolicyViolationEvent): void {
  if (/^(connect|default)-src/.test(effectiveDirective)) canProbe = false;
}

export function recordSuccess(url: string): void {
  failures.delete(url);
}

/** A `createSocket` that varies `socketUrl` is not probed, since its next server may be another. */
export function recordFailure(url: string, socketUrl = url): void {
  const entry = failures.get(url);
  const last = entry?.socketUrl === socketUrl ? entry : undefined;
  failures.set(url, {
    socketUrl,
    count: (last?.count ?? 0) + 1,
    timeMs: performance.now(),
    needsNodeResponse: last?.mayAttempt ?? last?.needsNodeResponse,
  });
}

/** Returns nothing if a WebSocket may be attempted at once. The promise rejects if `url` seems to be down. */
export function probeServer(url: string, signal: AbortSignal): Promise<void> | undefined {
  const entry = failures.get(url);
  if (!canProbe || !entry || entry.mayAttempt || entry.count < MAX_FAILURE_COUNT) return undefined;
  if (performance.now() - entry.timeMs >= ATTEMPT_INTERVAL_MS) return undefined;
  if ("addEventListener" in globalThis)
    addEventListener("securitypolicyviolation" as "error", handlePolicyViolation as EventListener);
  const mode = isIsolated || entry.needsNodeResponse ? "cors" : "no-cors";
  const options = { mode, cache: "no-store", credentials: "omit", signal } as const;
  return fetch(entry.socketUrl.replace(/^ws/, "http"), options).then(({ status }) => {
    // A node answers with 400, and an opaque response has the status 0.
    if (status === 404 || status === 429 || status >= 500) throw new Error();
    // The next attempt skips the probe, whose round trips may have used up this one's time.
    entry.mayAttempt = true;
  });
}
