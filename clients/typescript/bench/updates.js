// Prints a subscriber's processor time per update. A child process writes 51 records of 31 bytes in
// each tick of each match, at 10 ticks a second.
// Usage: node bench/updates.js [MATCH_COUNT] [DURATION_S] [COMMAND...]
// COMMAND is the subscriber of another SDK. It gets the profile, the warm-up and the duration as
// arguments, and one token per line as input.

import { fork, spawn } from "node:child_process";
import { randomFillSync } from "node:crypto";
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { Transaction } from "../dist/index.js";
import { connect } from "../dist/node.js";
import { startFixture } from "../test/fixture.js";

const [matchCount = 300, durationS = 15] = process.argv.slice(2, 4).map(Number);
const [RECORD_COUNT, RECORD_BYTES, CHANGED_BYTES, TICKS_PER_S, WARMUP_S] = [51, 31, 3, 10, 5];

async function writeTicks(profilePath) {
  const client = await connect(profilePath);
  const listKeys = (name) => Array.from({ length: RECORD_COUNT }, (_, index) => `${name}/${index}`);
  const names = Array.from({ length: matchCount }, (_, index) => `match/${index}`);
  const matches = await Promise.all(
    names.map((name) => client.delegate(name, { keys: listKeys(name) })),
  );
  process.send(matches.map((match) => match.issueObserverToken()));
  const value = new Uint8Array(RECORD_BYTES);
  for (let index = 0, start = performance.now(); ; index++) {
    while (performance.now() < start + (1000 * index) / (matchCount * TICKS_PER_S)) await sleep(1);
    const [match, tick] = [matches[index % matchCount], new Transaction()];
    for (const key of match.state.keys) tick.put(key, randomFillSync(value, 4, CHANGED_BYTES));
    void match.apply(tick);
  }
}

async function measureUpdates(client, tokens) {
  let updateCount = 0;
  for (const match of await Promise.all(
    tokens.map((token) => client.join(token, { subscribe: true })),
  ))
    match.addListener(({ type }) => (updateCount += Number(type === "update")));
  await sleep(1000 * WARMUP_S);
  const [startUsage, startCount] = [process.cpuUsage(), updateCount];
  await sleep(1000 * durationS);
  const { user, system } = process.cpuUsage(startUsage);
  const count = updateCount - startCount;
  console.log(`${count} updates, ${((user + system) / count).toFixed(1)} µs each`);
}

if (process.send) await writeTicks(process.argv[4]);
const { cluster, client, stop } = await startFixture();
const writer = fork(new URL(import.meta.url), [matchCount, durationS, cluster.profilePath]);
try {
  const [tokens] = await once(writer, "message");
  const [program, ...options] = process.argv.slice(4);
  if (program) {
    const stdio = ["pipe", "inherit", "inherit"];
    const child = spawn(program, [...options, cluster.profilePath, WARMUP_S, durationS], { stdio });
    child.stdin.end(tokens.join("\n"));
    [process.exitCode] = await once(child, "exit");
  } else await measureUpdates(client, tokens);
} finally {
  writer.kill();
  await stop();
}
