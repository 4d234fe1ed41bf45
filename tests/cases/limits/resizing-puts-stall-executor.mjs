// P5: valid transactions must not stall another application's match.
// The `max_bytes` check of a growing put compares every key with every rule, which a turn's work does not count.
// The token has 64 prefixes, and rates above the defaults. The delegation has 800 long keys.
// Trigger: every second put grows its record by 1 byte. With --control the length is constant.
import { Transaction, createVerdict, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const PUT_COUNT = 30_000;
const MAX_PAUSE_MS = 1000;

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const arena = await cluster.createPrincipal("arena", "write:arena/");
  const poker = await cluster.createPrincipal("poker", "write:poker/");
  const options = { executor: "executor-1", autoRevoke: false };
  const bystander = await arena.delegate("bystander", { keys: ["arena/score"], ...options });
  const prefix = "poker/".padEnd(200, "p");
  const keys = Array.from({ length: 800 }, (_, index) => `${prefix}${1000 + index}`);
  const table = await poker.delegate("table", {
    keys: ["poker/chat"],
    prefixes: [prefix],
    ...options,
  });
  const filled = await table.apply(
    keys.reduce((puts, key) => puts.put(key, new Uint8Array(1)), new Transaction()),
  );
  await filled.committed;
  const rules = Array.from({ length: 64 }, (_, index) => ({
    allow: "put",
    keys: ["poker/chat"],
    prefixes: [`${prefix}${index + 20}`],
  }));
  const limits = { maxBytes: 400_000, transactionsPerSecond: 1e6, bytesPerSecond: 1e8 };
  const player = await cluster
    .createClient({ key: undefined })
    .join(table.issueToken(1, { rules, ...limits }), { bufferBytes: Infinity });
  const puts = Array.from({ length: PUT_COUNT }, (_, index) =>
    player.apply(new Transaction().put("poker/chat", new Uint8Array(isControl ? 1 : index % 2))),
  );

  let result;
  Promise.all(puts)
    .then(() => (result = "applied"))
    .catch((error) => (result = error.code));
  let longestPauseMs = 0;
  while (!result) {
    const startTime = Date.now();
    await bystander.apply(new Transaction().add("arena/score", 1)).catch(() => {});
    longestPauseMs = Math.max(longestPauseMs, Date.now() - startTime);
    await sleep(10);
  }
  if (result !== "applied" && longestPauseMs < MAX_PAUSE_MS)
    throw new Error(`expected the puts to apply, got ${result}`);
  const summary = `${PUT_COUNT} puts (${result}) paused another match for ${longestPauseMs} ms`;
  console.log(summary);
  return createVerdict(
    longestPauseMs < MAX_PAUSE_MS ? [] : [summary],
    `the other match paused for less than ${MAX_PAUSE_MS} ms`,
  );
});
