/**
 * Browsers delay new WebSockets after failed ones: Firefox those to one path, by up to a minute, and
 * Chromium all of the page's. So the SDK waits for a server that keeps failing with HTTP requests.
 * A page's policy or a gateway may let only WebSockets pass, so some are attempted all the same.
 */

/** The failed WebSockets to one URL before it is probed. They cause a delay of under a second. */
const MAX_FAILURE_COUNT = 2;
/** A WebSocket is still attempted this often, in case only probes fail. Firefox forgets a failure sooner. */
const ATTEMPT_INTERVAL_MS = 75_000;
/** The same for the whole page in other browsers. Chromium delays little at this rate of failures. */
const PAGE_ATTEMPT_INTERVAL_MS = 20_000;
/** An earlier Firefox may count the failures of a whole server. */
const MIN_FIREFOX_VERSION = 128;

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
let pageFailureTimeMs = -Infinity;
let spellingCount = 0;

function handlePolicyViolation({ effectiveDirective }: SecurityPolicyViolationEvent): void {
  if (/^(connect|default)-src/.test(effectiveDirective)) canProbe = false;
}

export function recordSuccess(url: string): void {
  // The other servers may be back too.
  if (failures.delete(url)) pageFailureTimeMs = -Infinity;
}

/** A `createSocket` that varies `socketUrl` is not probed, since its next server may be another. */
export function recordFailure(url: string, socketUrl = url): void {
  const entry = failures.get(url);
  pageFailureTimeMs = performance.now();
  const last = entry?.socketUrl === socketUrl ? entry : undefined;
  failures.set(url, {
    socketUrl,
    count: (last?.count ?? 0) + 1,
    timeMs: performance.now(),
    needsNodeResponse: last?.mayAttempt ?? last?.needsNodeResponse,
  });
}

/**
 * Returns the URL to attempt without a successful probe, if there is one. In Firefox it is the next of 255
 * equivalent spellings of the path, none of which has failed recently.
 */
function findUnprobedUrl(url: string, entry: Failures): string | undefined {
  const { userAgent = "" } = (globalThis as { navigator?: Partial<Navigator> }).navigator ?? {};
  if (
    entry.socketUrl === url &&
    Number(/Firefox\/(\d+)/.exec(userAgent)?.[1]) >= MIN_FIREFOX_VERSION
  ) {
    let mask = (spellingCount++ % 255) + 1;
    const escapeLetter = (letter: string): string => {
      const isEscaped = mask & 1;
      mask >>= 1;
      return isEscaped ? `%${letter.charCodeAt(0).toString(16)}` : letter;
    };
    // The URL of an executor's or a relay's `host:port` has no path, and they accept any.
    return url.replace(/\/(v1\/socket)?(?=\?|$)/, "/v1/socket".replace(/\w/g, escapeLetter));
  }
  if (canProbe && performance.now() - pageFailureTimeMs < PAGE_ATTEMPT_INTERVAL_MS)
    return undefined;
  pageFailureTimeMs = performance.now();
  return url;
}

/** Returns the URL for the next WebSocket to `url`. It is undefined if the server seems to be down. */
export function chooseSocketUrl(
  url: string,
  signal: AbortSignal,
): string | undefined | Promise<string | undefined> {
  const entry = failures.get(url);
  if (!entry || entry.mayAttempt || entry.count < MAX_FAILURE_COUNT) return url;
  if (performance.now() - entry.timeMs >= ATTEMPT_INTERVAL_MS) return url;
  if (!canProbe) return findUnprobedUrl(url, entry);
  if ("addEventListener" in globalThis)
    addEventListener("securitypolicyviolation" as "error", handlePolicyViolation as EventListener);
  const mode = isIsolated || entry.needsNodeResponse ? "cors" : "no-cors";
  const options = { mode, cache: "no-store", credentials: "omit", signal } as const;
  return fetch(entry.socketUrl.replace(/^ws/, "http"), options)
    .then(({ status }) => {
      // A node answers with 400, and an opaque response has the status 0.
      if (status === 404 || status === 429 || status >= 500) throw new Error();
      // The next attempt skips the probe, whose round trips may have used up this one's time.
      entry.mayAttempt = true;
      return url;
    })
    .catch(() => (signal.aborted ? undefined : findUnprobedUrl(url, entry)));
}
