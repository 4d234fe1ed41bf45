// SNK-2: wherever a sink's connection freezes, the other sink continues, and the first one connects again.
//
// 1. Table N has a sink whose proxy forwards only half of its N-th message, and then nothing in either direction.
//    Together the tables cover each message of the tables' creation, a load and some updates.
// 2. A second sink starts for each table, and must apply a change within 30 s.
// 3. The second sinks are killed, and the first ones must apply a change within 60 s.
// The control's proxies close the connection instead.
import net from "node:net";
import { Transaction, createVerdict, isControl, runCase, waitUntil } from "../support/case.mjs";
import { Postgres, getUrl, startMirroredCluster, startSink } from "../support/postgres.mjs";

const MESSAGE_COUNT = 26;

/** Only its first connection freezes. The startup message, which has no type byte, has index 0. */
async function startFreezingProxy(postgres, frozenIndex) {
  const proxy = { isFrozen: false };
  const server = net.createServer((socket) => {
    const upstream = net.connect(5432, postgres.host);
    for (const stream of [socket, upstream]) stream.on("error", () => {});
    upstream.pipe(socket);
    if (proxy.isFrozen) return void socket.on("close", () => upstream.destroy()).pipe(upstream);
    let [buffer, index] = [Buffer.alloc(0), 0];
    socket.on("data", (data) => {
      buffer = Buffer.concat([buffer, data]);
      while (!proxy.isFrozen && buffer.length >= 5) {
        const length = index === 0 ? buffer.readInt32BE(0) : 1 + buffer.readInt32BE(1);
        if (buffer.length < length) return;
        proxy.isFrozen = index++ === frozenIndex;
        upstream.write(buffer.subarray(0, proxy.isFrozen ? length >> 1 : length));
        buffer = buffer.subarray(length);
        if (proxy.isFrozen) upstream.unpipe(socket);
        if (proxy.isFrozen && isControl) [socket, upstream].forEach((stream) => stream.destroy());
      }
    });
  });
  await new Promise((resolve) => server.listen(0, "127.0.0.1", resolve));
  proxy.url = `${getUrl(`127.0.0.1:${server.address().port}`)}?sslmode=disable`;
  return proxy;
}

await runCase({ timeoutMs: 200_000 }, async () => {
  const { cluster, client } = await startMirroredCluster();
  const postgres = await Postgres.start(cluster, { settings: { fsync: "off" } });
  await client.write(new Transaction().put("item/1", "loaded"));
  const tables = Array.from({ length: MESSAGE_COUNT }, (_, index) => `mirror_${index + 1}`);
  const proxies = await Promise.all(
    tables.map((_, index) => startFreezingProxy(postgres, index + 1)),
  );
  const startSinks = (getSinkUrl) =>
    tables.map((table, index) =>
      startSink(cluster, getSinkUrl(index), { options: ["--table", table] }),
    );
  const firstSinks = startSinks((index) => proxies[index].url);
  await waitUntil("each connection is frozen", 60_000, async () => {
    await client.write(new Transaction().add("counter", 1));
    return proxies.every(({ isFrozen }) => isFrozen);
  });

  const violations = [];
  const verifyProgress = async (sinks, value, timeoutMs) => {
    await client.write(new Transaction().put("item/1", value));
    const deadline = performance.now() + timeoutMs;
    for (const [index, table] of tables.entries()) {
      const remainingMs = Math.max(deadline - performance.now(), 1);
      if (!(await postgres.pollForRow("item/1", value, remainingMs, table)))
        violations.push(
          `${table} lacks the ${value} sink's change: ${sinks[index].describeState()}`,
        );
    }
  };
  const secondSinks = startSinks(() => postgres.url);
  await verifyProgress(secondSinks, "second", 30_000);
  await Promise.all(secondSinks.map((sink) => (sink.kill("SIGKILL"), sink.exited)));
  await verifyProgress(firstSinks, "first", 60_000);
  return createVerdict(violations, `both sinks continue after each of ${MESSAGE_COUNT} freezes`);
});
