// Starts the adapters that README.md describes. scripts/test builds them.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { dirname, join } from "node:path";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";

const resolvePath = (path) => fileURLToPath(new URL(path, import.meta.url));

export const BINARY = process.env.LEASEHOLD_BINARY ?? resolvePath("../../target/debug/leasehold");

const MONO_PATH = resolvePath("csharp/bin/Debug/netstandard2.1");
const LIBRARY_NAME = `libleasehold_ffi.${process.platform === "darwin" ? "dylib" : "so"}`;

const COMMANDS = {
  rust: [join(dirname(BINARY), "leasehold-conformance")],
  typescript: [process.execPath, resolvePath("typescript.js")],
  csharp: ["dotnet", resolvePath("csharp/bin/Debug/net8.0/Conformance.dll")],
  mono: ["mono", "--full-aot", join(MONO_PATH, "Conformance.dll")],
  python: ["python3", resolvePath("python.py")],
};

const ENVIRONMENT = {
  LEASEHOLD_LIBRARY: join(dirname(BINARY), LIBRARY_NAME),
  ...process.env,
  MONO_PATH,
  PYTHONPATH: resolvePath("../../clients/python/src"),
};

/** The SDKs under test. `LEASEHOLD_SDKS=rust,typescript` selects some. */
export const SDKS = process.env.LEASEHOLD_SDKS?.split(",") ?? Object.keys(COMMANDS);

/** Returns a function that runs a command. It returns the result's words, or throws with a `code`. */
export async function startAdapter(context, sdk, profilePath) {
  const [program, ...programArguments] = COMMANDS[sdk];
  const child = spawn(program, [...programArguments, profilePath], {
    stdio: ["pipe", "pipe", "inherit"],
    env: ENVIRONMENT,
  });
  await once(child, "spawn");
  context.after(() => child.kill());
  const lines = createInterface(child.stdout)[Symbol.asyncIterator]();
  return async (command) => {
    child.stdin.write(`${command}\n`);
    const { value = "error exited" } = await lines.next();
    const [status, ...words] = value.trim().split(" ");
    if (status === "ok") return words.join(" ");
    throw Object.assign(new Error(`${sdk}: ${command}: ${value}`), { code: words[0] });
  };
}
