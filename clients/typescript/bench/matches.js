// Drives matches of 50 records open loop from one process, and prints the ack latency and its
// own CPU time per tick.
// Usage: node bench/matches.js [MATCH_COUNT] [DURATION_S]

import { randomFillSync } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { Transaction } from "../dist/index.js";
import { startFixture } from "../test/fixture.js";

const [matchCount = 500, durationS = 30] = process.argv.slice(2).map(Number);
const [RECORD_COUNT, UPDATE_BYTES, TICKS_PER_S, WARMUP_S] = [50, 12, 10, 3];

const { client, stop } = await startFixture();
try {
  const matches = await Promise.all(
    Array.from({ length: matchCount }, (_, matchIndex) => {
      const keys = Array.from(
        { length: RECORD_COUNT },
        (_, index) => `match/${matchIndex}/${index}`,
      );
      const transaction = keys.reduce(
        (partial, key) => partial.put(key, new Uint8Array(64)),
        new Transaction(),
      );
      return client.delegate(`match/${matchIndex}`, { keys, transaction });
    }),
  );
  const payload = new Uint8Array(RECORD_COUNT * UPDATE_BYTES);
  const tickRate = matchCount * TICKS_PER_S;
  const latenciesMs = [];
  const startTime = performance.now();
  let startUsage;
  for (let tickIndex = 0; tickIndex < (WARMUP_S + durationS) * tickRate; tickIndex++) {
    const scheduledTime = startTime + (1000 * tickIndex) / tickRate;
    while (performance.now() < scheduledTime) await sleep(1);
    if (tickIndex === WARMUP_S * tickRate) startUsage = process.cpuUsage();
    const match = matches[tickIndex % matchCount];
    const tick = new Transaction();
    randomFillSync(payload);
    match.state.keys.forEach((key, index) =>
      tick.patch(key, 8, payload.subarray(index * UPDATE_BYTES, (index + 1) * UPDATE_BYTES)),
    );
    const applied = match.apply(tick);
    if (tickIndex >= WARMUP_S * tickRate)
      applied.then(() => latenciesMs.push(performance.now() - scheduledTime));
  }
  const { user, system } = process.cpuUsage(startUsage);
  const cpuUs = ((user + system) / (durationS * tickRate)).toFixed(1);
  await Promise.all(matches.map((match) => match.finish()));
  latenciesMs.sort((left, right) => left - right);
  const getPercentile = (fraction) =>
    latenciesMs[Math.ceil(fraction * latenciesMs.length) - 1].toFixed(2);
  console.log(
    `${latenciesMs.length} ticks: p50 ${getPercentile(0.5)} ms, p99 ${getPercentile(0.99)} ms, worst ${getPercentile(1)} ms, ${cpuUs} µs of CPU each`,
  );
} finally {
  await stop();
}
