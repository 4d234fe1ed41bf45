// Runs until SIGTERM: a recorded match with a spectator on a relay, and a writer with a consumer on
// an archive. It fails if one of them loses anything. Its argument is the file name of the profiles.
import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { Transaction } from "@leasehold/client";
import { connect } from "@leasehold/client/node";

const MAX_FINAL_DELAY_MS = 30_000;
let isStopping = false;
process.on("SIGTERM", () => (isStopping = true));

const client = await connect(`deployment/profiles/game/${process.argv[2]}`);
const reader = await connect(`deployment/profiles/reader/${process.argv[2]}`);

async function watchMatch() {
  const key = "wallet/watched";
  const game = await client.delegate(key, { keys: [key], record: true });
  const spectator = await reader.join(game.issueObserverToken(), { subscribe: true });
  let count = 0n;
  for (; !isStopping; count++) {
    await game.apply(new Transaction().add(key, 1));
    await sleep(100);
  }
  while (spectator.state.getInteger(key) !== count) await sleep(100);
  await game.finish();
  assert.equal((await reader.read([key])).getInteger(key), count);
  const recorded = new Set();
  for await (const { state } of client.readRecording(key, { follow: true })) {
    recorded.add(state.getInteger(key));
  }
  assert.equal(recorded.size, Number(count) + 1);
  console.log(`the spectator saw transaction ${count}, and the recording has each one`);
}

async function followWrites() {
  const [written, consumed] = [[], []];
  const { height } = await reader.read(["wallet/feed/"]);
  (async () => {
    for await (const { changes } of reader.followChanges("wallet/feed/", height)) {
      consumed.push(...changes.map((change) => change.key));
    }
  })().catch((error) => assert.ok(isStopping && consumed.length === written.length, error));
  while (!isStopping) {
    const key = `wallet/feed/${written.length}`;
    await client.write(new Transaction().add(key, 1));
    written.push(key);
  }
  while (consumed.length < written.length) await sleep(100);
  assert.deepEqual(consumed, written);
  console.log(`the consumer got each of ${written.length} writes once, in order`);
}

process.on("SIGTERM", () => setTimeout(assert.fail, MAX_FINAL_DELAY_MS, "a client is behind"));
await Promise.all([watchMatch(), followWrites()]);
process.exit();
