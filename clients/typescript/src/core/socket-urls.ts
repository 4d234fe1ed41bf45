/** Derives the URLs of the WebSockets from a client's `ledgerUrls` and `archiveUrls`. */

import { createInvalidError } from "../errors.js";

const VOTER_COUNT = 5;
const SOCKET_PROTOCOLS = new Map([
  ["http:", "ws:"],
  ["https:", "wss:"],
  ["ws:", "ws:"],
  ["wss:", "wss:"],
]);

export class SocketUrls {
  /** Too few URLs for the voters are those of proxies or load balancers. */
  readonly hasProxy: boolean;
  readonly nodeCount: number;
  /** Those of the ledger nodes, and then of the archives. */
  readonly #urls: URL[];
  /** Paths are under it, and executors use TLS if it does. */
  readonly #baseUrl: URL;

  constructor(ledgerUrls: readonly string[], archiveUrls: readonly string[] = []) {
    const urls = toBaseUrls(ledgerUrls, "ledgerUrls");
    if (!urls[0]) throw createInvalidError("ledgerUrls is empty");
    this.#baseUrl = urls[0];
    this.hasProxy = urls.length < VOTER_COUNT;
    for (const url of urls) if (urls.length < VOTER_COUNT) urls.push(url);
    this.nodeCount = urls.length;
    this.#urls = [...urls, ...toBaseUrls(archiveUrls, "archiveUrls")];
    if (this.#urls.some(({ protocol }) => protocol !== this.#baseUrl.protocol))
      throw createInvalidError("either all of ledgerUrls and archiveUrls must use TLS, or none");
  }

  /** `peer` is the index of a ledger node, or a server's `host:port`, URL, or path. */
  getUrl(peer: number | string): string {
    const baseUrl = this.#baseUrl;
    if (typeof peer === "number") return formatSocketUrl(this.#urls[peer] ?? baseUrl);
    if (peer.startsWith("/")) return formatSocketUrl(baseUrl, peer);
    if (!peer.includes("://")) return `${baseUrl.protocol}//${peer}/`;
    const url = toBaseUrl(peer, "the cluster's addresses");
    if (url.protocol === "ws:" && baseUrl.protocol === "wss:")
      throw createInvalidError("the URL has no TLS, and this client's other connections have");
    return formatSocketUrl(url);
  }
}

function formatSocketUrl(baseUrl: URL, subpath = ""): string {
  const url = new URL(baseUrl);
  url.pathname = url.pathname.replace(/\/*$/, "") + subpath.replace(/\/*$/, "/v1/socket");
  return url.href;
}

function toBaseUrls(texts: readonly string[], option: string): URL[] {
  if (!Array.isArray(texts)) throw createInvalidError(`${option} must be an array`);
  return texts.map((text: string) => toBaseUrl(text, option));
}

function toBaseUrl(text: string, option: string): URL {
  const url = parseUrl(text);
  const protocol = url && SOCKET_PROTOCOLS.get(url.protocol);
  if (!protocol) throw createInvalidError(`"${text}" in ${option} is not an http or https URL`);
  url.protocol = protocol;
  return url;
}

function parseUrl(text: string): URL | undefined {
  try {
    return new URL(text);
  } catch {
    return undefined;
  }
}
