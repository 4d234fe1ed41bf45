/** Runs the TypeScript SDK in a headless browser, with default preferences. FIREFOX and CHROMIUM name the programs. */
/* global Client, Transaction, client, match -- Defined in the page. */
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import path from "node:path";
import { waitUntil } from "./case.mjs";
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
    node.http = node.http.replace("127.0.0.1", node.host);
  }
}

/** Returns a function that runs a function in the page. The page has `client`, which has no key. */
export async function startBrowser(cluster, kind, clientOptions = {}, pageHeaders = {}) {
  let waitingResponse, handleResult;
  const server = http.createServer(async (request, response) => {
    const file = path.join("clients/typescript/dist", path.normalize(request.url));
    if (request.url === "/next") {
      const result = JSON.parse(Buffer.concat(await request.toArray()));
      waitingResponse = response;
      handleResult?.(result);
    } else if (file.endsWith(".js"))
      response.setHeader("content-type", "text/javascript").end(fs.readFileSync(file));
    else response.writeHead(200, { "content-type": "text/html", ...pageHeaders }).end(PAGE);
  });
  await once(server.listen(PAGE_PORT, "127.0.0.1"), "listening");
  const profile = `${cluster.directory}/browser`;
  fs.mkdirSync(profile);
  const command =
    kind === "firefox"
      ? [process.env.FIREFOX ?? "firefox", "--headless", "--no-remote", "--profile", profile]
      : [
          process.env.CHROMIUM ?? "chromium",
          "--headless",
          "--no-sandbox",
          "--disable-gpu",
          "--disable-background-networking",
          "--remote-debugging-port=0",
          `--user-data-dir=${profile}`,
        ];
  // The PID namespace ends all of the browser's processes with the first.
  const wrapper = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc"];
  const options = {
    gid: BROWSER_GROUP_ID,
    env: { ...process.env, HOME: profile, TMPDIR: cluster.directory },
  };
  cluster.spawnProcess(
    [...wrapper, ...command, `http://127.0.0.1:${PAGE_PORT}/`],
    `${cluster.directory}/logs/browser.log`,
    options,
  );
  await waitUntil(`the page in ${kind}`, 60000, () => waitingResponse);
  const evaluate = async (run, argument) => {
    const result = await new Promise((resolve) => {
      handleResult = resolve;
      waitingResponse.end(`(${run})(${JSON.stringify(argument)})`);
    });
    if (result.error) throw new Error(result.error);
    return result.value;
  };
  const chainId = /chain_id = "(.*)"/.exec(
    fs.readFileSync(`${cluster.directory}/client.toml`, "utf8"),
  )[1];
  console.log(
    await evaluate(
      (options) => {
        globalThis.client = new Client(options);
        return navigator.userAgent;
      },
      { chainId, ledgerUrls: cluster.voters.map((node) => node.http), ...clientOptions },
    ),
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
