// docs/reference/http-api.md, Limits: a node closes a connection whose client accepts no byte for 10 s.
// A client reads a response of 5.6 MB at a steady 100 kB/s, and must get all of it. With --control it reads 1 MB/s.
import { randomBytes } from "node:crypto";
import { get } from "node:http";
import { once } from "node:events";
import { Transaction, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  await Promise.all(
    Array.from({ length: 70 }, (_, index) =>
      client.write(new Transaction().put(`item/${index}`, randomBytes(60_000))),
    ),
  );
  const bytesPerSecond = isControl ? 1e6 : 1e5;
  const [response] = await once(
    get(`${cluster.nodes[0].http}/v1/records/list?prefix=item/`),
    "response",
  );
  if (response.statusCode !== 200) throw new Error(`the status is ${response.statusCode}`);
  const expectedBytes = Number(response.headers["content-length"]);
  let [receivedBytes, maxPauseMs, failure] = [0, 0, ""];
  try {
    for await (const chunk of response) {
      receivedBytes += chunk.length;
      const startTime = performance.now();
      await sleep((chunk.length / bytesPerSecond) * 1000);
      maxPauseMs = Math.max(maxPauseMs, performance.now() - startTime);
    }
  } catch (error) {
    failure = `, then ${error.code}`;
  }
  if (maxPauseMs > 5000) throw new Error(`the reader paused for ${maxPauseMs} ms`);
  return {
    hasPassed: receivedBytes === expectedBytes,
    message: `received ${receivedBytes} of ${expectedBytes} bytes with pauses of at most ${maxPauseMs.toFixed(0)} ms${failure}`,
  };
});
