// Requests to the test's kube-apiserver, and to pods.
import https from "node:https";

/** Resolves to the status and the text. A probe does not verify certificates either. */
export function sendRequest(url, { method = "GET", headers, body, timeoutMs = 30_000 } = {}) {
  const signal = AbortSignal.timeout(timeoutMs);
  return new Promise((resolve, reject) => {
    const request = https.request(url, { method, headers, signal, rejectUnauthorized: false });
    request.on("response", (response) => {
      const result = response.toArray().then((chunks) => Buffer.concat(chunks).toString());
      result.then((text) => resolve({ status: response.statusCode, text }), reject);
    });
    request.on("error", reject).end(body);
  });
}

/** Resolves to undefined if the object does not exist. */
export async function callApi(path, method = "GET", object = undefined) {
  const body = object && JSON.stringify(object);
  const headers = {
    authorization: "Bearer administrator",
    "content-type": method === "PATCH" ? "application/merge-patch+json" : "application/json",
    "content-length": Buffer.byteLength(body ?? ""),
  };
  const url = `https://127.0.0.1:6443${path}`;
  const { status, text } = await sendRequest(url, { method, headers, body });
  if (status === 404) return undefined;
  if (status >= 300) throw new Error(`${method} ${path}: ${text}`);
  return JSON.parse(text);
}
