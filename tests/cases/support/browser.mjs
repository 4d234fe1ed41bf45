/** Runs the TypeScript SDK in a headless browser, with default preferences. FIREFOX and CHROMIUM name the programs. */
/* global Client, Transaction, client, match -- Defined in the page. */
import { spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import path from "node:path";
import { CHECKOUT, waitUntil } from "./case.mjs";
import { replaceInFile } from "./cluster.mjs";

/** nft recognizes the browser's sockets by this. */
export const BROWSER_GROUP_ID = 62000;
export const PAGE_PORT = 8080;
const PAGE = `<script type="module">
  Object.assign(globalThis, await import("/index.js"));
  for (let result = null; ; ) {
    const source = await (await fetch("/next", { method: "POST", body: JSON.stringify(result) })).text();
    try { result = { value: await (0, eval)(source) }; } catch (error) { result = { error: String(error) }; }
  }
</script>`;

/** Gives each node its own loopback address, because browsers queue connections by address. */
export function separateHosts(cluster, getHostNumber = (node, index) => index + 1) {
  const paths = [
    ...cluster.nodes.map((node) => node.config),
    `${cluster.directory}/client.toml`,
    `${cluster.directory}/admin.toml`,
  ];
  for (const [index, node] of cluster.nodes.entries()) {
    node.host = `127.0.1.${getHostNumber(node, index)}`;
    const pattern = new RegExp(
      `127.0.0.1:(${[node.peerPort ?? node.clientPort, node.clientPort, new URL(node.http).port].join("|")})`,
      "g",
    );
    paths.forEach((config) => replaceInFile(config, pattern, `${node.host}:$1`));
    node.address = node.address.replace("127.0.0.1", node.host);
    node.http = node.http.replace("127.0.0.1", node.host);
  }
}

/** Returns a function that runs a function in the page. The page has `client`, which has no key. */
export function startBrowser(cluster, kind, clientOptions = {}, pageHeaders = {}) {
  const profile = fs.readFileSync(`${cluster.directory}/client.toml`, "utf8");
  const chainId = /chain_id = "(.*)"/.exec(profile)[1];
  const options = {
    chainId,
    ledgerUrls: cluster.voters.map((node) => node.http),
    ...clientOptions,
  };
  return openPage(cluster.directory, kind, options, pageHeaders);
}

/** As `startBrowser`, without a `Cluster`. Chromium accepts any certificate. */
export async function openPage(directory, kind, clientOptions, pageHeaders = {}) {
  let waitingResponse, handleResult;
  const server = http.createServer(async (request, response) => {
    const file = path.join(CHECKOUT, "clients/typescript/dist", path.normalize(request.url));
    if (request.url === "/next") {
      const result = JSON.parse(Buffer.concat(await request.toArray()));
      waitingResponse = response;
      handleResult?.(result);
    } else if (file.endsWith(".js"))
      response.setHeader("content-type", "text/javascript").end(fs.readFileSync(file));
    else response.writeHead(200, { "content-type": "text/html", ...pageHeaders }).end(PAGE);
  });
  await once(server.listen(PAGE_PORT, "127.0.0.1"), "listening");
  const profile = `${directory}/browser`;
  for (const name of [profile, `${directory}/logs`]) fs.mkdirSync(name, { recursive: true });
  const command =
    kind === "firefox"
      ? [process.env.FIREFOX ?? "firefox", "--headless", "--no-remote", "--profile", profile]
      : [
          process.env.CHROMIUM ?? "chromium",
          "--headless",
          "--no-sandbox",
          "--disable-gpu",
          "--ignore-certificate-errors",
          "--disable-background-networking",
          "--remote-debugging-port=0",
          `--user-data-dir=${profile}`,
        ];
  // The PID namespace ends all of the browser's processes with the first.
  const namespaces = ["--pid", "--fork", "--kill-child", "--mount-proc"];
  const log = fs.openSync(`${directory}/logs/browser.log`, "a");
  spawn("unshare", [...namespaces, ...command, `http://127.0.0.1:${PAGE_PORT}/`], {
    stdio: ["ignore", log, log],
    gid: BROWSER_GROUP_ID,
    env: { ...process.env, HOME: profile, TMPDIR: directory },
  });
  await waitUntil(`the page in ${kind}`, 60000, () => waitingResponse);
  const evaluate = async (run, argument) => {
    const result = await new Promise((resolve) => {
      handleResult = resolve;
      waitingResponse.end(`(${run})(${JSON.stringify(argument)})`);
    });
    if (result.error) throw new Error(result.error);
    return result.value;
  };
  console.log(
    await evaluate((options) => {
      globalThis.client = new Client(options);
      return navigator.userAgent;
    }, clientOptions),
  );
  return evaluate;
}

/** Runs in the page. */
export async function joinMatch(token) {
  globalThis.match = await client.join(token, { subscribe: true });
}

/** Runs in the page. Returns the latency of one transaction in milliseconds, or `timeoutMs`. */
export async function measureApply(timeoutMs) {
  const startTime = performance.now();
  await Promise.race([
    match.apply(new Transaction().add("score", 1)),
    new Promise((resolve) => setTimeout(resolve, timeoutMs)),
  ]);
  return Math.round(performance.now() - startTime);
}
