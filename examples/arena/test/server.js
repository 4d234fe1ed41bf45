// Runs the arena's server, with its cluster.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";

let server;

/** Returns the page's URL. */
export async function startServer(port = 0) {
  server = spawn(process.execPath, [fileURLToPath(new URL("../dist/main.js", import.meta.url))], {
    stdio: ["ignore", "pipe", "inherit"],
    env: { ...process.env, PORT: port },
  });
  const [line] = await once(createInterface(server.stdout), "line");
  return line.replace("Play at ", "");
}

export const stopServer = () => server.kill() && once(server, "exit");
