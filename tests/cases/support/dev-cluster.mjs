// Shared set-up of the cases. The working directory must be a built checkout.
import { execFile } from "node:child_process";
import { dirname, join, resolve } from "node:path";
import { pathToFileURL } from "node:url";
import { promisify } from "node:util";

const importSdk = (file) => import(pathToFileURL(resolve("clients/typescript/dist", file)).href);
export const { Transaction, Client } = await importSdk("index.js");
export const { connect, DevCluster } = await importSdk("node.js");
export const binary = resolve("target/release/leasehold");
export const isControl = process.argv.includes("--control");
export const sleep = (durationMs) => new Promise((done) => setTimeout(done, durationMs));
export const formatJson = (value) =>
  JSON.stringify(value, (_, field) => (typeof field === "bigint" ? `${field}` : field));

export async function waitUntil(description, predicate, timeoutMs = 30_000) {
  for (const deadline = Date.now() + timeoutMs; Date.now() < deadline; await sleep(100)) {
    const result = await predicate();
    if (result) return result;
  }
  throw new Error(`timeout after ${timeoutMs} ms: ${description}`);
}

/** Runs a client command with --json, and returns its output, which may be {error}. */
export async function runCommand(cluster, commandArguments, profile = "client.toml") {
  const profilePath = join(dirname(cluster.profilePath), profile);
  const all = [...commandArguments.map(String), "--profile", profilePath, "--json"];
  const { stdout, stderr } = await promisify(execFile)(binary, all, { maxBuffer: 1 << 28 }).catch(
    (error) => error,
  );
  try {
    return JSON.parse(stdout);
  } catch {
    return { error: { code: "no_json", message: `${stdout}${stderr}` } };
  }
}

/** `test` returns the list of violations. Exits with 1 if there is one, and with 2 if it throws. */
export async function runCase(passMessage, devOptions, test) {
  let cluster, client, exitCode, message;
  try {
    cluster = await DevCluster.start(binary, devOptions);
    client = await connect(cluster.profilePath);
    const timeout = sleep(170_000).then(() => Promise.reject(new Error("timeout after 170 s")));
    const violations = await Promise.race([test({ cluster, client }), timeout]);
    exitCode = violations.length > 0 ? 1 : 0;
    message = exitCode ? `FAIL: ${violations.join("; ")}` : `PASS: ${passMessage}`;
  } catch (error) {
    [exitCode, message] = [2, `ERROR: the set-up failed: ${error.stack}`];
  }
  client?.close();
  await cluster?.stop().catch(() => {});
  console.log(message);
  process.exit(exitCode);
}

process.on("unhandledRejection", () => {});
