// Random matches on shared wallets and reused prefixes, under executor and voter faults.
// Checks the total of every listing, a copy that follows a watch, the outcomes, and the node logs.
// Usage: economy-load.mjs [DURATION_S] [SEED] [--control] [--queued] [--administer]
// --control injects no fault. --queued ends bursts of matches, so that payments are queued.
// --administer reclaims delegations, withdraws the owner's permission and lowers its quota.
import { execFile, spawn } from "node:child_process";
import { openSync, readFileSync, readdirSync, rmSync } from "node:fs";
import { dirname, join } from "node:path";
import { BINARY, Transaction, formatJson, isControl, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const [durationS = 100, seed = 1] = process.argv
  .slice(2)
  .filter((it) => /^\d+$/.test(it))
  .map(Number);
let randomState = seed * 2654435761 + 1;
function random() {
  randomState = (randomState + 0x6d2b79f5) | 0;
  let bits = Math.imul(randomState ^ (randomState >>> 15), 1 | randomState);
  bits = (bits + Math.imul(bits ^ (bits >>> 7), 61 | bits)) ^ bits;
  return ((bits ^ (bits >>> 14)) >>> 0) / 2 ** 32;
}
const drawInteger = (bound) => Math.floor(random() * bound);
const drawElement = (elements) => elements[drawInteger(elements.length)];
const drawBoolean = (probability) => random() < probability;
const drawList = (maxLength, draw) => Array.from({ length: drawInteger(maxLength + 1) }, draw);
const WALLET_COUNT = 200,
  TABLE_COUNT = 50,
  ACTOR_COUNT = 36,
  TOTAL = BigInt(WALLET_COUNT) * 100_000n;
const drawWallet = () => `e/w/${drawInteger(WALLET_COUNT)}`;
const drawItem = () => `e/i/${drawInteger(250)}`;
const drawTableKey = (table = drawInteger(TABLE_COUNT)) =>
  `e/t/${table}/${drawElement(["a", "b", "c", "tmp/p0", "tmp/p1"])}`;
const drawKey = () => drawElement([drawWallet, drawItem, drawTableKey])();
const getBalance = (value) =>
  value?.length >= 8 ? Buffer.from(value.buffer, value.byteOffset, 8).readBigUInt64LE() : 0n;
const withTimeout = (promise, timeoutMs = 60_000) =>
  Promise.race([
    promise,
    sleep(timeoutMs).then(() =>
      Promise.reject(Object.assign(new Error("no answer"), { code: "HANG" })),
    ),
  ]);

process.on("unhandledRejection", () => {});
const cluster = await Cluster.start({ executorCount: 3 });
const directory = dirname(cluster.profilePath);
const client = await cluster.connect(),
  reader = await cluster.connect();
const counts = new Map(),
  violations = [],
  startedNames = new Set(),
  finishedNames = new Set();
const count = (name) => counts.set(name, (counts.get(name) ?? 0) + 1);
function reportViolation(kind, detail) {
  count(`VIOLATION ${kind}`);
  if (counts.get(`VIOLATION ${kind}`) <= 6) console.log(`violation: ${kind}: ${detail}`);
  if (!violations.includes(kind)) violations.push(kind);
}
async function track(name, promise, context = "") {
  try {
    const result = await withTimeout(promise);
    count(`${name} ok`);
    return result ?? true;
  } catch (error) {
    count(`${name} ${error.code ?? error.message}`);
    if (error.code === "HANG") reportViolation(`${name} had no answer for 60 s`, context);
    if (process.env.VERBOSE && counts.get(`${name} ${error.code}`) < 8)
      console.log(name, error.code, error.message);
  }
}
let isRunning = true,
  isChecking = true;
await client.write(
  Array.from({ length: WALLET_COUNT }).reduce(
    (it, _, i) => it.add(`e/w/${i}`, 100_000),
    new Transaction(),
  ),
);

/** Adds an operation that changes the length or the presence of `key`, and keeps its balance. */
function addResize(transaction, key, value) {
  value ? transaction.expectValue(key, value) : transaction.expectAbsent(key);
  if (getBalance(value) === 0n && drawBoolean(0.8))
    return drawBoolean(0.85) ? transaction.delete(key) : transaction.put(key, "x");
  const resized = Buffer.alloc(8 + drawElement([0, 0, 5, 200, 9000]), drawInteger(256));
  resized.writeBigUInt64LE(getBalance(value));
  return transaction.put(key, resized);
}

async function playMatch(name) {
  const table = drawBoolean(0.6) ? drawInteger(TABLE_COUNT) : null;
  const keys = [...new Set([drawItem(), ...drawList(1, drawItem), ...drawList(1, drawWallet)])];
  const drawOwnKey = (held) =>
    table !== null && (drawBoolean(0.5) || !held.length)
      ? drawTableKey(table)
      : (drawElement(held) ?? drawItem());
  const options = {
    keys,
    prefixes: table === null ? [] : [`e/t/${table}/`],
    temporary: [`fill/${name}/`],
    subscribe: true,
    fees: drawList(2, () => ({
      source: drawWallet(),
      target: drawOwnKey(keys),
      amount: 1 + drawInteger(50),
    })),
    refunds: drawList(1, () => ({
      source: drawOwnKey(keys),
      target: drawKey(),
      amount: drawInteger(50),
    })),
    standby: drawBoolean(0.5),
    reassign: drawBoolean(0.3),
    autoResume: drawBoolean(0.5),
    durationMs: drawElement([1500, 4000, 10_000, 25_000]),
    checkpointIntervalMs: drawElement([400, 1000, 5000]),
  };
  if (drawBoolean(0.25)) options.replay = options.autoResume = true;
  if (drawBoolean(0.3)) options.transaction = new Transaction().credit(drawWallet(), drawKey(), 3);
  if (table !== null && drawBoolean(0.5)) {
    options.temporary.push(`e/t/${table}/tmp/`);
    options.remainders = [{ prefix: `e/t/${table}/tmp/`, target: drawKey() }];
  }
  const game = await track("delegate", client.delegate(name, options), name);
  if (!game) return;
  startedNames.add(name);
  const pending = [];
  let fillKeys = [];
  const buildMove = (state, held) => {
    const transaction = new Transaction();
    const getValue = (key) => (state.findIndex(key) === undefined ? null : state.getValue(key));
    const [source, target] = [drawOwnKey(held), drawOwnKey(held)];
    const value = getValue(source);
    if (source === target || drawBoolean(0.3)) addResize(transaction, source, value);
    else if (value && drawBoolean(0.5))
      transaction
        .expectValue(source, value)
        .transfer(source, target, getBalance(value))
        .delete(source);
    else transaction.transfer(source, target, getBalance(value) / 4n);
    if (drawBoolean(0.25) && held.length) transaction.release(drawElement(held));
    return transaction;
  };
  for (let step = 0, stepCount = drawInteger(50); step < stepCount && isRunning; step++) {
    game.acknowledgeRollback();
    const state = await track("read", game.read(), name);
    if (!state) {
      if (drawBoolean(0.3)) await sleep(2000);
      if (await track("resume", game.resume(), name)) continue;
      break;
    }
    const held = state.keys.filter((key) => key.startsWith("e/")),
      choice = random();
    if (choice < 0.55) {
      const applied = await track("apply", game.apply(buildMove(state, held)), name);
      if (applied) pending.push(track("commit", applied.committed, name));
    } else if (choice < 0.83) {
      const added = [
        ...new Set([drawBoolean(0.2) ? drawElement(keys) : drawItem(), ...drawList(1, drawKey)]),
      ];
      const drawPool = () => (drawBoolean(0.6) ? drawOwnKey(held) : drawElement(added));
      const terms = {
        fees: drawList(2, () => ({
          source: drawWallet(),
          target: drawPool(),
          amount: drawInteger(50),
        })),
        refunds: drawBoolean(0.2) ? [{ source: drawPool(), target: drawKey(), amount: 7 }] : [],
      };
      for (let i = drawBoolean(0.2) ? 2 : 1; i > 0; i--)
        pending.push(track("addKeys", game.addKeys(added, terms), name));
    } else if (choice < 0.91) {
      const transaction = new Transaction();
      fillKeys.forEach((key) => transaction.delete(key));
      const fillCount = fillKeys.length
        ? 0
        : Math.max(0, 1024 - state.keys.length - drawInteger(3));
      fillKeys = Array.from({ length: fillCount }, (_, i) => `fill/${name}/${i}`);
      fillKeys.forEach((key) => transaction.put(key, "f"));
      await track("fill", game.apply(transaction), name);
    } else if (choice < 0.95)
      pending.push(track("extend", game.extend(drawElement([400, 3000, 9000])), name));
    else await track("revoke", game.revoke(), name);
    await sleep(drawElement([0, 0, 20, 200, 500]));
  }
  game.acknowledgeRollback();
  if (drawBoolean(0.6)) {
    const state = game.state,
      transaction = new Transaction();
    for (const key of state.keys.filter((it) => it.startsWith("e/") && drawBoolean(0.6))) {
      const balance = getBalance(state.getValue(key));
      if (balance > 0n)
        transaction.credit(
          key,
          drawBoolean(0.7) ? drawWallet() : drawKey(),
          key.startsWith("e/w/") ? 1n : balance,
        );
    }
    if (await track("finish", game.finish(transaction, name), name)) finishedNames.add(name);
  }
  if (!finishedNames.has(name) && drawBoolean(0.7))
    await track("end", drawBoolean(0.5) ? game.abandon() : game.revoke(), name);
  await Promise.all(pending);
  game.close();
}

async function writeDirectly() {
  const [key, choice] = [drawKey(), random()];
  if (choice < 0.4)
    return track(
      "credit",
      client.write(new Transaction().credit(drawWallet(), key, 1 + drawInteger(9))),
    );
  const value = (await track("ledger read", client.read([key])))?.getValue(key);
  if (value === undefined) return;
  if (choice < 0.55 || key.startsWith("e/w/"))
    return track("resize", client.write(addResize(new Transaction(), key, value)));
  if (!value) return;
  const transaction = new Transaction().expectValue(key, value);
  if (value.length >= 8) transaction.credit(key, drawWallet(), getBalance(value));
  return track("delete", client.write(transaction.delete(key)));
}

const describeRecord = (records, key) => ({
  value:
    records.getValue(key) &&
    `${getBalance(records.getValue(key))}/${records.getValue(key).length}@${records.getVersion(key)}`,
  held: `${records.getHeldCredit(key)}`,
  lock: records.getValue(key) && (records.getDelegation(key)?.number ?? null),
});
const listAll = async () => (await reader.listRecords("e/").next()).value;
const listings = new Map(),
  copies = new Map(),
  reportedDifferences = new Set();
function compareCopy(height) {
  const [listing, copy] = [listings.get(height), copies.get(height)];
  if (!listing || !copy) return;
  count("compared heights");
  for (const key of new Set([...listing.keys, ...copy.keys()])) {
    const absent = { value: null, held: "0", lock: null };
    const expected = listing.findIndex(key) === undefined ? absent : describeRecord(listing, key);
    const actual = copy.get(key) ?? absent,
      detail = `${key}: listing ${formatJson(expected)}, watch ${formatJson(actual)}`;
    if (formatJson(expected) === formatJson(actual) || reportedDifferences.has(detail)) continue;
    reportedDifferences.add(detail);
    reportViolation(
      !expected.value && actual.lock ? "the watch missed a deletion" : "the watch differs",
      `${detail} at ${height}`,
    );
  }
  listings.delete(height);
}
async function followWatch() {
  const first = await listAll();
  const copy = new Map(first.keys.map((key) => [key, describeRecord(first, key)]));
  for await (const { height, records } of reader.watch({ prefix: "e/" }, first.height)) {
    for (const key of records.keys) copy.set(key, describeRecord(records, key));
    copies.set(height, new Map(copy));
    copies.delete(height - 50);
    compareCopy(height);
  }
}
async function checkListings() {
  let lastTotal = TOTAL;
  const valuesByVersion = new Map();
  for (; isChecking; await sleep(300)) {
    const listing = await track("list", listAll());
    if (!listing) continue;
    const total = listing.keys.reduce(
      (sum, key) => sum + getBalance(listing.getValue(key)) + listing.getHeldCredit(key),
      0n,
    );
    if (total !== lastTotal)
      reportViolation("the total changed", `${total - TOTAL} at ${listing.height}`);
    lastTotal = total;
    for (const key of listing.keys) {
      const hold = listing.getCreditHold(key),
        id = `${key}@${listing.getVersion(key)}`,
        { value } = describeRecord(listing, key);
      if (hold?.reason === "queued") count("queued holds");
      if ((valuesByVersion.get(id) ?? value) !== value)
        reportViolation("one version has two values", id);
      valuesByVersion.set(id, value);
    }
    listings.set(listing.height, listing);
    compareCopy(listing.height);
  }
}

const children = [];
const isAlive = (pid) => {
  try {
    return !/\) Z /.test(readFileSync(`/proc/${pid}/stat`, "utf8"));
  } catch {
    return false;
  }
};
async function injectFaults() {
  for (; isRunning && !isControl; await sleep(2000 + drawInteger(5000))) {
    const isLedger = drawBoolean(0.2);
    const node = drawElement(
      cluster.nodes.filter((it) => it.name.startsWith("executor") !== isLedger),
    );
    const signal = drawElement(["SIGKILL", "SIGTERM", "SIGTERM", "SIGSTOP"]);
    count(`fault ${node.role} ${signal}`);
    if (isAlive(node.pid)) process.kill(node.pid, signal);
    else reportViolation("a node exited", node.name);
    if (signal === "SIGSTOP" && isAlive(node.pid)) {
      await sleep(drawElement([500, 2000, 8000]));
      process.kill(node.pid, "SIGCONT");
      continue;
    }
    for (let i = 0; i < 600 && isAlive(node.pid); i++) await sleep(100);
    if (isAlive(node.pid))
      (reportViolation("no exit within 60 s", node.name), process.kill(node.pid, "SIGKILL"));
    await sleep(drawElement([300, 300, 3000]));
    const log = openSync(join(directory, "logs", `${node.name}.log`), "a");
    children.push(spawn(node.command[0], node.command.slice(1), { stdio: ["ignore", log, log] }));
    node.pid = children.at(-1).pid;
  }
}
async function takeBackups() {
  for (; isRunning; await sleep(12_000)) {
    const path = join(directory, "test.backup");
    const options = ["backup", path, "--profile", join(directory, "admin.toml")];
    const result = await new Promise((done) =>
      execFile(BINARY, options, (error, _, stderr) => done(error ? stderr : "ok")),
    );
    count(`backup ${result.slice(0, 200)}`);
    rmSync(path, { force: true });
  }
}

async function endBursts() {
  // The bursts share the client, so that it also batches the other requests for delegations.
  for (let burst = 0; isRunning && process.argv.includes("--queued"); burst++) {
    const startMatch = (_, index) => {
      const key = `b/${burst}/${index}`,
        refunds = Array(128).fill({ source: key, target: "b", amount: 1 });
      return track(
        "burst delegate",
        client.delegate(key, { keys: [key], refunds, durationMs: 25_000 }),
      );
    };
    const games = (await Promise.all(Array.from({ length: 500 }, startMatch))).filter(Boolean);
    await Promise.allSettled(games.map((game) => game.revoke()));
    await Promise.allSettled(games.map((game) => game.abandon()));
    games.forEach((game) => game.close());
  }
}
async function administer() {
  const run = async (...commandArguments) => {
    const options = [...commandArguments.map(String), "--profile", join(directory, "admin.toml")];
    const result = await new Promise((done) =>
      execFile(BINARY, options, (error, _, stderr) => done(error ? stderr : "ok")),
    );
    count(`admin ${commandArguments[0]} ${result.split(":")[0]}`);
  };
  for (; isRunning && process.argv.includes("--administer"); await sleep(300)) {
    const choice = random();
    if (choice < 0.03) {
      await run(
        "principal",
        "grant",
        "client",
        "write:e/i/",
        "write:e/t/",
        "write:fill/",
        "write:b",
      );
      await run("principal", "withdraw", "client", "write:");
      await sleep(800);
      await run("principal", "grant", "client", "write:");
    } else if (choice < 0.08) {
      await run("quota", "--default", "1KiB");
      await sleep(800);
      await run("quota", "--default", process.argv.includes("--queued") ? "8GiB" : "60MiB");
    } else {
      const open = (await client.listDelegations().catch(() => [])).filter((it) =>
        it.name.startsWith("m"),
      );
      if (open.length) await run("revoke", drawElement(open).assignment.number);
    }
  }
}

followWatch().catch((error) => isChecking && count(`watch ${error.code}`));
const checker = checkListings();
const repeat = async (action) => {
  for (let index = 0; isRunning; index++) await action(index);
};
const tasks = [
  injectFaults(),
  takeBackups(),
  endBursts(),
  administer(),
  ...Array.from({ length: ACTOR_COUNT }, (_, actor) =>
    repeat((index) =>
      playMatch(`m${actor}-${index}`).catch((error) => count(`script ${error.message}`)),
    ),
  ),
  ...Array.from({ length: 12 }, () => repeat(async () => (await writeDirectly(), sleep(20)))),
];
await sleep(durationS * 1000);
isRunning = false;
await Promise.all(tasks);
for (let attempt = 0; attempt < 40; attempt++, await sleep(1000)) {
  const open = await client.listDelegations();
  if (open.length === 0) break;
  open.filter((it) => it.end).forEach(() => count("final closes"));
  await Promise.all(
    open
      .filter((it) => it.end)
      .slice(0, 1000)
      .map((it) => cluster.runJsonCommand("client", "close", it.assignment.number)),
  );
  if (attempt === 39) reportViolation("a delegation has not ended", formatJson(open));
}
for (let attempt = 0; attempt < 60; attempt++, await sleep(1000)) {
  const listing = await listAll(),
    temporary = (await reader.listRecords("fill/").next()).value;
  if (
    !temporary?.keys.length &&
    listing.keys.every((key) => listing.getCreditHold(key)?.reason !== "queued")
  )
    break;
  count("seconds until the last queued payment");
}
isChecking = false;
await checker;
const last = await listAll();
for (const key of last.keys) {
  const hold = last.getCreditHold(key);
  if (last.getDelegation(key) || (hold && hold.reason !== "too_short"))
    reportViolation("a lock or a credit remains", `${key} ${formatJson(hold)}`);
}
if ((await reader.listRecords("fill/").next()).value?.keys.length)
  reportViolation("temporary records remain", "fill/");
const outcomes = new Map();
(async () => {
  for await (const { name, outcome } of reader.followOutcomes(0)) {
    if (outcomes.has(name)) reportViolation("a name has two outcomes", name);
    outcomes.set(name, outcome.type);
    count(`outcome ${outcome.type}`);
  }
})().catch(() => {});
await sleep(2000);
for (const name of startedNames) {
  if (!outcomes.has(name) || (finishedNames.has(name) && outcomes.get(name) !== "finished"))
    reportViolation("wrong outcome", name);
}
for (const node of cluster.nodes)
  if (!isAlive(node.pid)) reportViolation("a node exited", node.name);
for (const file of readdirSync(join(directory, "logs"))) {
  const lines = readFileSync(join(directory, "logs", file), "utf8").split("\n");
  for (const line of lines.filter((it) => /ERROR|panic|diverg/.test(it)))
    reportViolation("error in a log", `${file}: ${line}`);
}
console.log(
  [...counts]
    .sort()
    .map(([name, value]) => `${name}=${value}`)
    .join(", "),
);
client.close();
reader.close();
children.forEach((child) => child.kill("SIGKILL"));
console.log(violations.length ? `FAIL: ${violations.join("; ")}` : "PASS: all checks held");
process.exit(violations.length ? 1 : 0);
