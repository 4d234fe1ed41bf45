/** Creates clients from the profile files that `leasehold dev` and `leasehold init` write. */

import { open, readFile } from "node:fs/promises";
import { dirname, resolve } from "node:path";
import { parse } from "smol-toml";
import { Client } from "./client.js";
import { createInvalidError } from "./errors.js";
import { createNodeSocket } from "./node-sockets.js";
import type { ClientOptions } from "./options.js";

const PROFILE_VERSION = 1;

async function readText(path: string): Promise<string> {
  return new TextDecoder().decode(await readFile(path));
}

/** Refuses a file that other users can read, or that its group can write, as the nodes do. */
async function readPrivateText(path: string): Promise<string> {
  const file = await open(path);
  try {
    const mode = (await file.stat()).mode & 0o777;
    // Windows reports no permissions in the mode.
    if (mode & 0o027 && process.platform !== "win32") {
      throw createInvalidError(
        `${path}: mode ${mode.toString(8)} exposes the key to other users; run chmod 600`,
      );
    }
    return await file.readFile("utf8");
  } finally {
    await file.close();
  }
}

function isText(value: unknown): value is string {
  return typeof value === "string" && value !== "";
}

function isTextList(value: unknown): value is string[] {
  return Array.isArray(value) && value.every(isText);
}

interface Profile {
  chainId: string;
  http: string[];
  /** Their URLs are the last of `http`. */
  archiveCount: number;
  relays: string[];
  key?: string;
  ca?: string;
}

function parseProfile(text: string): Profile {
  const { version, chain_id: chainId, ...fields } = parse(text);
  const { url, http = url && [url], archives = [], relays = [], key, ca, ...others } = fields;
  if (version !== PROFILE_VERSION) throw new Error(`expected version = ${String(PROFILE_VERSION)}`);
  const unknownKey = Object.keys(others).find((name) => !["voters", "replicas"].includes(name));
  if (unknownKey !== undefined) throw new Error(`the key "${unknownKey}" is unknown`);
  if (url !== undefined && Object.keys(fields).some((name) => !["url", "key", "ca"].includes(name)))
    throw new Error("url replaces voters, replicas, archives, relays and http: remove them");
  if (ca !== undefined && isText(url) && /^(http|ws):/i.test(url))
    throw new Error("with ca, every connection uses TLS, so url must be an https URL");
  if (!isText(chainId)) throw new Error("expected chain_id, as text");
  if (!isTextList(http) || http.length === 0)
    throw new Error(
      "expected http, the list of the ledger nodes' base URLs, or url: this SDK connects to them, not to voters",
    );
  if ((key !== undefined && !isText(key)) || (ca !== undefined && !isText(ca)))
    throw new Error("key and ca must be paths, or absent");
  if (!isTextList(archives) || archives.length >= http.length)
    throw new Error("expected archives, a list of addresses whose base URLs are the last of http");
  if (!isTextList(relays)) throw new Error("expected relays, a list of addresses");
  return { chainId, http, archiveCount: archives.length, relays, key, ca };
}

async function readProfile(path: string): Promise<Profile> {
  const text = await readText(path);
  try {
    return parseProfile(text);
  } catch (error) {
    throw createInvalidError(`${path}: ${(error as Error).message}`);
  }
}

/** Reads a profile with its key and certificate authority. */
export async function loadProfile(path: string): Promise<ClientOptions> {
  const { chainId, http, archiveCount, relays, key, ca } = await readProfile(path);
  const readSibling = async (file?: string, read = readText): Promise<string | undefined> =>
    file && read(resolve(dirname(path), file));
  const authority = await readSibling(ca);
  return {
    chainId,
    ledgerUrls: http.slice(0, http.length - archiveCount),
    archiveUrls: http.slice(http.length - archiveCount),
    relays,
    key: await readSibling(key, readPrivateText),
    createSocket: (url) => createNodeSocket(url, authority),
  };
}

export async function connect(
  profilePath: string,
  options: Partial<ClientOptions> = {},
): Promise<Client> {
  return new Client({ ...(await loadProfile(profilePath)), ...options });
}
export { DevCluster, type NodeDescription } from "./dev-cluster.js";
