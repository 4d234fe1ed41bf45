/** Derives the URLs of the WebSockets from a client's `ledgerUrls` and `archiveUrls`. */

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

  constructor(ledgerUrls: readonly string[], archiveUrls: readonly string[] = []) {
    const urls = toSocketUrls(ledgerUrls, "ledgerUrls");
    if (!urls[0]) throw createInvalidError("ledgerUrls is empty");
    urls.push(...toSocketUrls(archiveUrls, "archiveUrls"));
    this.#protocol = urls[0].protocol;
    if (urls.some(({ protocol }) => protocol !== this.#protocol))
      throw createInvalidError("either all of ledgerUrls and archiveUrls must use TLS, or none");
    this.#ledgerUrls = urls.map(String);
  }

  /** `peer` is the index of a ledger node, or the address of an executor or a relay. */
  getUrl(peer: number | string): string {
    return typeof peer === "number"
      ? (this.#ledgerUrls[peer] ?? "")
      : `${this.#protocol}//${peer}/`;
  }
}

function toSocketUrls(texts: readonly string[], option: string): URL[] {
  if (!Array.isArray(texts)) throw createInvalidError(`${option} must be an array`);
  return texts.map((text: string) => toSocketUrl(text, option));
}

function toSocketUrl(text: string, option: string): URL {
  const url = parseUrl(text);
  const protocol = url && SOCKET_PROTOCOLS.get(url.protocol);
  if (!protocol) throw createInvalidError(`"${text}" in ${option} is not an http or https URL`);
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
