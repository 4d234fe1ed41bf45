/** Creates clients from the profile files that `leasehold dev` and `leasehold init` write. */

import { readFile } from "node:fs/promises";
import { dirname, resolve } from "node:path";
import { parse } from "smol-toml";
import NodeWebSocket from "ws";
import { Client, type ClientOptions } from "./client.js";
import { createInvalidError } from "./errors.js";

const PROFILE_VERSION = 1;

async function readText(path: string): Promise<string> {
  return new TextDecoder().decode(await readFile(path));
}

/** Reads a profile with its key and certificate authority. */
export async function loadProfile(path: string): Promise<ClientOptions> {
  const { version, chain_id: chainId, http, key, ca } = parse(await readText(path));
  if (version !== PROFILE_VERSION || typeof chainId !== "string" || !Array.isArray(http)) {
    throw createInvalidError(
      `${path}: expected version = ${String(PROFILE_VERSION)}, chain_id and http`,
    );
  }
  const readSibling = async (file: unknown): Promise<string | undefined> =>
    typeof file === "string" ? readText(resolve(dirname(path), file)) : undefined;
  const socketOptions = { ca: await readSibling(ca), perMessageDeflate: false };
  return {
    chainId,
    ledgerUrls: http.filter((url) => typeof url === "string"),
    key: await readSibling(key),
    createSocket: (url) => new NodeWebSocket(url, socketOptions) as unknown as WebSocket,
  };
}

export async function connect(
  profilePath: string,
  options: Partial<ClientOptions> = {},
): Promise<Client> {
  return new Client({ ...(await loadProfile(profilePath)), ...options });
}
export { DevCluster, type NodeDescription } from "./dev-cluster.js";
