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

/** Reads a profile with its key and certificate authority. */
export async function loadProfile(path: string): Promise<ClientOptions> {
  const { version, chain_id: chainId, http, key, ca } = parse(await readText(path));
  if (version !== PROFILE_VERSION || typeof chainId !== "string" || !Array.isArray(http)) {
    throw createInvalidError(
      `${path}: expected version = ${String(PROFILE_VERSION)}, chain_id and http`,
    );
  }
  const readSibling = async (file: unknown, read = readText): Promise<string | undefined> =>
    typeof file === "string" ? read(resolve(dirname(path), file)) : undefined;
  const authority = await readSibling(ca);
  return {
    chainId,
    ledgerUrls: http.filter((url) => typeof url === "string"),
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
