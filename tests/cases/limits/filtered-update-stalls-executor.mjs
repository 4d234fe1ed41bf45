// P5: valid transactions within a token's rates must not cost an executor its lease.
// One player sends 15 transactions, 62 KB in all, each of which only names 1,024 absent keys.
// Trigger: the subscribers' tokens have `readable`. With --control they read everything.
// Every count is within its documented limit: 1,024 keys, 63 slots, and 4 channels beside each slot.
// With --sdk, the owner sends 8 transactions of 1,024 deletes of long keys through the SDK instead.
// With --one-channel, each slot has only its own channel.
import { Transaction, createVerdict, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { Connection, encodeApply, encodeOpen, encodePreamble } from "../support/wire.mjs";

const usesSdk = process.argv.includes("--sdk");
const channelsPerSlot = process.argv.includes("--one-channel") ? 1 : 5;
const createKey = (index) =>
  (usesSdk ? "p".repeat(254) : "p") + String.fromCharCode(48 + (index >> 6), 48 + (index & 63));

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const arena = await cluster.createPrincipal("arena", "write:arena/");
  const poker = await cluster.createPrincipal("poker", "write:p");
  const bystander = await arena.delegate("bystander", {
    keys: ["arena/score"],
    executor: "executor-1",
    autoRevoke: false,
  });

  const [keys, absentKeys] = [0, 1024].map((start) =>
    Array.from({ length: 1024 }, (_, index) => createKey(start + index)),
  );
  const table = await poker.delegate("table", {
    keys,
    prefixes: ["p"],
    privatePrefixes: ["p"],
    executor: "executor-1",
    autoRevoke: false,
    bufferBytes: Infinity,
  });
  let connection;
  for (let slot = 1; slot < 64; slot++) {
    const rules = [{ allow: "put", keys: [keys[slot]] }];
    const token = table.issueToken(
      slot,
      isControl ? { rules, mayReadPrivate: true } : { rules, readable: [keys[slot]] },
    );
    connection = await Connection.open(
      cluster.getNode("executor-1").address,
      cluster.profile.chainId,
    );
    connection.keepsPayloads = false;
    for (let channel = 0; channel < channelsPerSlot; channel++) {
      connection.sendPayload(
        encodeOpen({
          channel,
          assignment: table.assignment,
          token,
          slot: channel ? undefined : slot,
          isSubscribed: true,
        }),
      );
    }
  }
  await sleep(2000);

  let [longestPauseMs, appliedCount, rolledBackCount] = [0, 0, 0];
  const ticker = setInterval(async () => {
    const start = Date.now();
    const applied = await bystander
      .apply(new Transaction().add("arena/score", 1))
      .catch(() => null);
    longestPauseMs = Math.max(longestPauseMs, Date.now() - start);
    appliedCount += applied ? 1 : 0;
    applied?.committed.catch((error) => (rolledBackCount += error.code === "rolled_back"));
  }, 50);
  await sleep(2300);

  const start = Date.now();
  if (usesSdk) {
    const transaction = absentKeys.reduce((deletes, key) => deletes.delete(key), new Transaction());
    await Promise.allSettled(Array.from({ length: 8 }, () => table.apply(transaction)));
  } else {
    connection.socket.cork();
    for (let number = 1; number <= 15; number++)
      connection.sendPayload(encodeApply(0, number, encodePreamble(absentKeys)));
    connection.socket.uncork();
    await sleep(200);
    await table.read().catch(() => {});
  }
  console.log(
    `the executor answered again, or the delegation ended, after ${Date.now() - start} ms`,
  );
  await sleep(10_000);
  clearInterval(ticker);

  const { state, reason } = await cluster.getJson(`/v1/delegations/${bystander.assignment.origin}`);
  const summary = `the other application's match is ${state} (${reason}); it paused for ${longestPauseMs} ms, and ${rolledBackCount} of its ${appliedCount} applied transactions were rolled back`;
  console.log(summary);
  return createVerdict(
    state !== "active" || longestPauseMs >= 3000 ? [summary] : [],
    "the other application's match was neither paused for 3 s nor rolled back",
  );
});
