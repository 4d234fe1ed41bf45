// `ledgerUrls` has `wss://` in place of `https://`. The SDK must refuse
// them with `invalid`, or use TLS for every connection. The control has `https://`.
import path from "node:path";
import { pathToFileURL } from "node:url";
import { Transaction, isControl, runCase } from "../support/case.mjs";
import { createTlsCluster } from "../support/tls.mjs";

const { loadProfile } = await import(
  pathToFileURL(path.resolve("clients/typescript/dist/node.js"))
);

await runCase(async () => {
  const cluster = await createTlsCluster();
  await cluster.startNodes();
  const profile = await loadProfile(`${cluster.directory}/client.toml`);
  const ledgerUrls = profile.ledgerUrls.map((url) =>
    isControl ? url : url.replace("https:", "wss:"),
  );
  const plainUrls = new Set();
  const createSocket = (url) => {
    if (url.startsWith("ws:")) plainUrls.add(url);
    return profile.createSocket(url);
  };
  const client = await cluster.connect({ ledgerUrls, createSocket }).catch((error) => error);
  if (client.code === "invalid") return { hasPassed: true, message: `refused: ${client.message}` };
  await client.write(new Transaction().add("wallet", 100));
  const startTime = performance.now();
  const result = await client
    .delegate("match", { keys: ["pool"], fees: [{ source: "wallet", target: "pool", amount: 10 }] })
    .then((game) => game.apply(new Transaction().add("pool", 0)))
    .then(
      () => "applied",
      (error) => `${error.code}: ${error.message}`,
    );
  const durationMs = Math.round(performance.now() - startTime);
  const balance = (await client.read(["wallet"])).getInteger("wallet");
  return {
    hasPassed: result === "applied" && plainUrls.size === 0,
    message: `after ${durationMs} ms: ${result}; without TLS: [${[...plainUrls]}]; wallet: ${balance}`,
  };
});
