/** Derives the URLs of the WebSockets from a client's `ledgerUrls`. */

import { createInvalidError } from "../errors.js";

const SOCKET_PROTOCOLS = new Map([
  ["http:", "ws:"],
  ["https:", "wss:"],
  ["ws:", "ws:"],
  ["wss:", "wss:"],
]);

export class SocketUrls {
  readonly #ledgerUrls: readonly string[];
  /** Executors use TLS if the ledger nodes do. */
  readonly #protocol: string;

  constructor(ledgerUrls: readonly string[]) {
    if (!Array.isArray(ledgerUrls)) throw createInvalidError("ledgerUrls must be an array");
    const urls = ledgerUrls.map(toSocketUrl);
    if (!urls[0]) throw createInvalidError("ledgerUrls is empty");
    this.#protocol = urls[0].protocol;
    if (urls.some(({ protocol }) => protocol !== this.#protocol))
      throw createInvalidError("either all of ledgerUrls must use TLS, or none");
    this.#ledgerUrls = urls.map(String);
  }

  /** `peer` is the index of a ledger node, or the address of an executor. */
  getUrl(peer: number | string): string {
    return typeof peer === "number"
      ? (this.#ledgerUrls[peer] ?? "")
      : `${this.#protocol}//${peer}/`;
  }
}

function toSocketUrl(text: string): URL {
  const url = parseUrl(text);
  const protocol = url && SOCKET_PROTOCOLS.get(url.protocol);
  if (!protocol) throw createInvalidError(`"${text}" in ledgerUrls is not an http or https URL`);
  url.protocol = protocol;
  url.pathname = url.pathname.replace(/\/*$/, "/v1/socket");
  return url;
}

function parseUrl(text: string): URL | undefined {
  try {
    return new URL(text);
  } catch {
    return undefined;
  }
}
