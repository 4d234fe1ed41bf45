// docs/reference/typescript-sdk.md: "If `attach` fails with `outcome_unknown`, repeat the call." A proxy delays the first
// call's bytes to the executor until the repetition has opened. The abandoned call must not fence the repetition.
// --control discards the delayed bytes.
import { once } from "node:events";
import net from "node:net";
import { resolve } from "node:path";
import { Transaction, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const { loadProfile } = await import(resolve("clients/typescript/dist/node.js"));
await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const owner = await cluster.connect();
  (await owner.delegate("match", { keys: ["score"] })).close();
  const { address } = cluster.executors[0];
  const delayed = [];
  let isDelaying = true;
  const proxy = net.createServer((inbound) => {
    const outbound = net.connect(Number(address.split(":")[1]), "127.0.0.1").on("error", () => {});
    const [isDelayed, chunks] = [isDelaying, []];
    if (isDelayed) delayed.push({ outbound, chunks });
    let chunkCount = 0;
    // The first chunk is the WebSocket upgrade.
    inbound
      .on("error", () => {})
      .on("data", (chunk) =>
        isDelayed && chunkCount++ > 0 ? chunks.push(chunk) : outbound.write(chunk),
      );
    outbound.on("data", (chunk) => inbound.write(chunk));
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  const { createSocket } = await loadProfile(cluster.profilePath);
  const client = await cluster.connect({
    timeoutMs: Number(process.env.TIMEOUT_MS ?? 3000),
    createSocket: (url) => createSocket(url.replace(address, `127.0.0.1:${proxy.address().port}`)),
  });
  const attachMatch = () =>
    client
      .attach("match", { autoRevoke: false })
      .catch((error) => void console.log(`attach: ${error.code}`));
  if (await attachMatch()) throw new Error("the first attach succeeded");
  isDelaying = false;
  const game = (await attachMatch()) ?? (await attachMatch()) ?? (await attachMatch());
  await game.apply(new Transaction().add("score", 1));
  console.log(
    delayed.map(
      ({ outbound, chunks }) =>
        `${chunks.map((it) => it.length)} bytes delayed, ${outbound.readyState}`,
    ),
  );
  if (!isControl) delayed.forEach(({ outbound, chunks }) => outbound.write(chunks[0] ?? ""));
  await sleep(100);
  if (!isControl)
    delayed.forEach(({ outbound, chunks }) => outbound.write(Buffer.concat(chunks.slice(1))));
  await sleep(1000);
  const result = await game.apply(new Transaction().add("score", 1)).then(
    () => "applied",
    (error) => error.code,
  );
  return {
    hasPassed: result === "applied",
    message: `the repetition's next transaction is ${result}`,
  };
});
