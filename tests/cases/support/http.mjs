/** HTTP requests that do not throw. */

/** Posts `body` if it is set. Returns `{ status, body }`, with status 0 after a timeout or a connection error. */
export async function requestJson(url, timeoutMs = 1000, body = undefined) {
  const post = body && {
    method: "POST",
    headers: { "content-type": "application/json" },
    body: JSON.stringify(body),
  };
  try {
    const response = await fetch(url, { signal: AbortSignal.timeout(timeoutMs), ...post });
    const text = await response.text();
    return { status: response.status, body: /^[{[]/.test(text) ? JSON.parse(text) : text };
  } catch {
    return { status: 0 };
  }
}

/** Returns the body of a successful response, or undefined. */
export async function fetchJson(url, timeoutMs = 1000) {
  const { status, body } = await requestJson(url, timeoutMs);
  return status === 200 ? body : undefined;
}
