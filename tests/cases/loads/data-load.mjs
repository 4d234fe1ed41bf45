// Runs matches with many shapes of data, and matches with a program, under random faults. Compares
// every ledger read, kept state, subscriber state and final state with a reference model.
// Usage: node data-load.mjs [--seconds 90] [--seed 1] [--matches 40] [--writes-per-s N] [--control]
// --keep-added-keys never deletes a key that was added: see watches/watch-misses-deletion-of-added-key.mjs.
// --control omits the faults.
import { readFileSync, rmSync, writeFileSync } from "node:fs";
import { TIMEOUT, Transaction, isControl, runCase, sleep, withTimeout } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const getOption = (name, fallback) => {
  const index = process.argv.indexOf(`--${name}`);
  return index < 0 ? fallback : process.argv[index + 1];
};
let randomState = Number(getOption("seed", 1));
function drawFloat() {
  let value = (randomState = (randomState + 0x6d2b79f5) | 0);
  value = Math.imul(value ^ (value >>> 15), value | 1);
  value ^= value + Math.imul(value ^ (value >>> 7), value | 61);
  return ((value ^ (value >>> 14)) >>> 0) / 2 ** 32;
}
const drawBelow = (bound) => Math.floor(drawFloat() * bound);
const drawItem = (items) => items[drawBelow(items.length)];
const drawBytes = (length) => Buffer.alloc(length).map(() => drawBelow(256));
const ODD_NUMBERS = [
  "-0",
  "-0.0",
  "1e21",
  "1E-7",
  "0.10",
  "007",
  "1e-400",
  "18446744073709551616",
  "NaN",
  "-",
  "1.",
  "-9223372036854775808",
  '"a\\"b"',
  "null",
];
const SHAPES = [
  (unit) => {
    const value = Buffer.alloc(24);
    value.writeFloatLE(unit.x);
    value.writeDoubleLE(drawBelow(50) ? unit.y : NaN, 4);
    value.writeInt32LE(unit.count, 12);
    value.writeInt32LE(unit.health, 16);
    return value;
  },
  (unit) => Buffer.from(JSON.stringify(unit)),
  (unit) =>
    Buffer.from(
      `{"x":${unit.x.toFixed(2)},"n":${drawBelow(10) ? unit.count : drawItem(ODD_NUMBERS)},"s":${JSON.stringify(drawItem(["", "idle", 'q"\\', "é\n,}"]))}}`,
    ),
  (unit) =>
    Buffer.from(
      JSON.stringify(
        drawBelow(5)
          ? { a: unit.count, b: [Math.fround(unit.x), unit.health] }
          : { b: [unit.health], a: unit.count },
      ),
    ),
  (unit) => {
    const value = Buffer.from([0x93, 0xca, 0, 0, 0, 0, 0xcd, 0, 0, unit.health & 127]);
    value.writeFloatBE(unit.x, 2);
    value.writeUInt16BE(unit.count & 65535, 7);
    return value;
  },
  (unit) => {
    const value = Buffer.from([
      13,
      0,
      0,
      0,
      0,
      ...(unit.count % 4 ? [16, unit.count % 128] : []),
      24,
      128 | unit.health,
      1,
    ]);
    value.writeFloatLE(unit.y, 1);
    return value;
  },
  (unit) => Buffer.from(`turn ${unit.count}: moved\n`.repeat(unit.count % 30)),
  (unit) => drawItem([null, Buffer.alloc(0), Buffer.alloc(unit.count % 5), drawBytes(3)]),
  (unit) => {
    const value = Buffer.alloc(700);
    value[unit.count % 700] = unit.health;
    return value;
  },
];
/** Most matches share the shapes of the present phase, so that executors learn and replace models. */
const drawShapes = () =>
  [0, 1].map((index) =>
    drawBelow(40)
      ? SHAPES[(Math.floor(process.uptime() / 25) + 4 * index + Number(getOption("seed", 1))) % 6]
      : drawItem(SHAPES),
  );
const counts = {},
  violations = [];
const countEvent = (name) => (counts[name] = (counts[name] ?? 0) + 1);
const logLine = (line) => console.log(new Date().toISOString().slice(11, 23), line);
const reportViolation = (line) => violations.push(line) <= 30 && logLine(`VIOLATION ${line}`);
const avoidsKnownBugs = process.argv.includes("--keep-added-keys");
let isRunning = true;

function encodeOperation(kind, key = "", argument = 0, value = Buffer.alloc(0)) {
  const header = Buffer.alloc(9);
  header[0] = kind;
  header.writeUInt16LE(key.length, 1);
  header.writeUInt32LE(argument, 3);
  header.writeUInt16LE(value.length, 7);
  return Buffer.concat([header, Buffer.from(key), value]);
}

async function runMatch(client, name, program) {
  const prefix = `${name}/`,
    headerKey = `${prefix}0`,
    poolKey = `${prefix}pool`;
  const isLarge = !program && !getOption("writes-per-s") && drawBelow(12) === 0;
  const recordCount = isLarge ? drawItem([8, 1000]) : drawItem([1, 4, 20, 50, 50]);
  const keys = Array.from({ length: recordCount }, (_, index) => `${prefix}k${index}`);
  const hasPrefix = !isLarge && drawBelow(2) === 0,
    mode = drawItem(["standby", "standby", "reassign", "autoResume"]);
  const game = await client.delegate(name, {
    keys: [headerKey, poolKey, ...keys],
    prefixes: hasPrefix ? [`${prefix}p/`] : [],
    transaction: new Transaction().put(headerKey, Buffer.alloc(40)).add(poolKey, 100),
    autoResume: true,
    [mode]: true,
    subscribe: !isLarge && drawBelow(3) === 0,
    checkpointIntervalMs: drawItem([400, 400, 1000, 3000]),
    ...(program && { program, tickMs: drawItem([undefined, 16.6667, 100, 1000]) }),
  });
  const encodeInteger = (value) => Buffer.from(BigUint64Array.of(BigInt(value)).buffer);
  let current = {
    id: 0,
    depth: 0,
    records: new Map([[poolKey, encodeInteger(100)]]),
    released: new Map(),
  };
  let hasEnded = false,
    lastId = 0,
    committedId = 0,
    shapes = drawShapes();
  const states = new Map([[0, current]]),
    lostIds = new Set(),
    readIds = new Set(),
    units = new Map(),
    everReleased = new Set();
  function compareState(source, table, isLedger) {
    const header = Buffer.from(table.getValue(headerKey)),
      id = Number(header.readBigUInt64LE());
    const expected = states.get(id);
    countEvent(`compared ${source}`);
    if (!expected) return reportViolation(`${name} ${source}: unknown or outdated ID ${id}`);
    if (
      header.readBigUInt64LE(24) ||
      header.readBigUInt64LE(8) !== header.readBigUInt64LE(16) ||
      Number(header.readBigUInt64LE(32)) !== expected.depth
    )
      reportViolation(
        `${name} ${source}: header ${header.toString("hex")}, expected ${expected.depth} transactions`,
      );
    const actual = new Map(table.keys.map((key, index) => [key, table.values[index]]));
    for (const key of new Set([...actual.keys(), ...expected.records.keys()])) {
      const isOutside =
        !isLedger &&
        expected.released.has(key) &&
        !(expected.released.get(key).isAdding && actual.has(key));
      const [left, right] = [actual.get(key), isOutside ? null : expected.records.get(key)];
      if (key !== headerKey && (left && right ? !right.equals(left) : left || right))
        return reportViolation(`${name} ${source}: ${key} differs at ID ${id}`);
    }
    return expected;
  }
  async function checkLedger() {
    const minId = committedId,
      records = await client.read([
        headerKey,
        poolKey,
        ...keys,
        ...(hasPrefix ? Array.from({ length: 12 }, (_, index) => `${prefix}p/${index}`) : []),
      ]);
    const id = compareState("ledger", records, true)?.id;
    readIds.add(id);
    if (id < minId || lostIds.has(id))
      reportViolation(
        `${name}: the ledger has ID ${id}, committed ${minId}, rolled back ${lostIds.has(id)}`,
      );
    for (const old of states.keys()) if (old < minId - 50) states.delete(old);
    return id;
  }
  if (!isLarge && drawBelow(3) === 0)
    (async () => {
      const initial = await client.read([headerKey, poolKey]),
        copy = new Map(initial.keys.map((key) => [key, initial.getValue(key)]));
      for await (const block of client.watch(
        drawItem([{ prefix }, { delegation: game.assignment.origin }]),
        initial.height,
      )) {
        for (const key of block.records.keys) copy.set(key, block.records.getValue(key));
        if (hasEnded) return;
        if (block.records.keys.length)
          compareState(
            "watch",
            {
              keys: [...copy.keys()],
              values: [...copy.values()],
              getValue: (key) => copy.get(key),
            },
            true,
          );
      }
    })().catch((error) => countEvent(`watch ${error.code}`));
  await client.read([headerKey]);
  game.addListener((event) => {
    if (event.type === "update")
      return drawBelow(8) === 0 && compareState("subscriber", event.state);
    countEvent(event.type);
    if (event.type === "opened") compareState("opened", event.state);
    if (event.type === "ended" && event.delegation.end.reason === "program_failed")
      reportViolation(`${name}: ${event.delegation.programError}`);
  });

  function submitNext(isFinal) {
    const previous = current;
    const next = {
      id: ++lastId,
      depth: current.depth + 1,
      records: new Map(current.records),
      released: new Map(current.released),
    };
    const transaction = new Transaction()
        .patch(headerKey, 0, encodeInteger(next.id))
        .add(headerKey, 1, 32),
      input = [encodeInteger(next.id)];
    if (drawBelow(30) === 0) shapes = drawShapes();
    const fraction = program ? drawItem([0.03, 0.2]) : drawItem([0.1, 0.7, 1]);
    const candidates = [
      ...keys,
      ...(hasPrefix ? Array.from({ length: 12 }, (_, index) => `${prefix}p/${index}`) : []),
    ];
    for (const [index, key] of candidates.entries()) {
      if (drawFloat() > fraction || next.released.get(key)?.isAdded === false || input.length > 18)
        continue;
      next.released.delete(key);
      const old = next.records.get(key),
        isNamed = index >= keys.length;
      if (program && old?.length >= 16 && drawBelow(8)) {
        const kind = drawItem([1, 2, 9]),
          bytes = kind === 9 ? Buffer.from(key) : drawBytes(kind === 2 ? 16 : drawBelow(17));
        if (bytes.length > old.length) continue;
        const offset = drawBelow(old.length - bytes.length + 1),
          value = Buffer.from(old);
        bytes.copy(value, offset);
        next.records.set(key, value);
        input.push(encodeOperation(kind, key, offset, bytes));
      } else {
        const unit = units.get(key) ?? {
          x: drawFloat() * 100,
          y: -drawFloat(),
          count: 0,
          health: 100,
        };
        units.set(
          key,
          Object.assign(unit, {
            x: unit.x + drawFloat() - 0.5,
            y: unit.y + 0.125,
            count: unit.count + 1,
            health: drawBelow(9) ? unit.health : drawBelow(100),
          }),
        );
        const largeLength = Math.floor((512 * 1024 - 48) / recordCount);
        let value = isLarge
          ? drawBelow(20)
            ? Buffer.alloc(largeLength - drawItem([0, 0, 0, 1]), drawBytes(37))
            : null
          : isNamed && drawBelow(4) === 0
            ? null
            : shapes[index % 2](unit);
        if (avoidsKnownBugs && everReleased.has(key) && !isLarge) value ??= Buffer.alloc(0);
        if (value) next.records.set(key, value);
        else next.records.delete(key);
        if (value) transaction.put(key, value);
        else transaction.delete(key);
        if (program && value)
          input.push(
            encodeOperation((isNamed && !old) || drawBelow(9) === 0 ? 5 : 3, key, 0, value),
          );
        else if (program && old) input.push(encodeOperation(4, key));
      }
      if (!isNamed && drawBelow(isFinal ? 10 : 10 * recordCount) === 0) {
        next.released.set(key, { id: next.id, isAdding: false, isAdded: false });
        everReleased.add(key);
        transaction.release(key);
        if (program) input.push(encodeOperation(6, key));
      }
    }
    const mustFail = !isFinal && drawBelow(12) === 0;
    if (isFinal || (mustFail && program && drawBelow(3) === 0)) {
      next.records.set(poolKey, encodeInteger(40));
      if (isFinal) transaction.credit(poolKey, `wallet/${name}`, 60);
      input.push(
        encodeOperation(7, poolKey, 60, Buffer.from(`wallet/${name}`)),
        encodeOperation(8, "", 0, Buffer.from("done")),
      );
    }
    if (mustFail) {
      transaction.expectAbsent(headerKey);
      input.push(encodeOperation(10 + drawBelow(5), "", 0, Buffer.from("expected")));
    } else states.set(next.id, (current = next));
    const handleError = (error) => {
      countEvent(`error ${error.code}`);
      if (error.code === "rolled_back") {
        lostIds.add(next.id);
        if (readIds.has(next.id))
          reportViolation(`${name}: ID ${next.id} was on the ledger and was rolled back`);
      } else if (isFinal && error.code === "too_large" && getOption("writes-per-s"))
        current = previous;
      else if (
        !mustFail ||
        !["program_trapped", "program_rejected", "operation_failed"].includes(error.code)
      )
        reportViolation(`${name}: ID ${next.id} failed with ${error.code}: ${error.message}`);
      return false;
    };
    const handleCommit = () => {
      countEvent("committed");
      committedId = Math.max(committedId, next.id);
      return true;
    };
    if (isFinal && !program)
      return game.finish(transaction, "done").then(handleCommit, handleError);
    return (program ? game.call(Buffer.concat(input)) : game.apply(transaction)).then((applied) => {
      countEvent(program ? "calls" : "transactions");
      if (mustFail) reportViolation(`${name}: the failing ID ${next.id} was applied`);
      if (program && !applied.reply) countEvent("lost replies");
      else if (program && Number(Buffer.from(applied.reply).readBigUInt64LE()) !== next.id)
        reportViolation(`${name}: ID ${next.id} got another reply`);
      const outcome = applied.committed.then(handleCommit, handleError);
      return isFinal || isLarge ? outcome : true;
    }, handleError);
  }

  const endTime = Date.now() + 5000 + drawBelow(60_000);
  let ledgerCheck = null;
  for (let isFinished = false; !isFinished;) {
    const kept = game.acknowledgeRollback();
    if (kept) {
      current = compareState("kept", kept);
      if (!(current?.id >= committedId))
        return reportViolation(`${name}: kept ID ${current?.id}, committed ${committedId}`);
    }
    const isFinal = !isRunning || Date.now() > endTime;
    const results = await withTimeout(
      Promise.all(
        Array.from({ length: isFinal || isLarge ? 1 : drawItem([1, 1, 3]) }, () =>
          submitNext(isFinal),
        ),
      ),
      60_000,
    );
    if (results === TIMEOUT)
      return reportViolation(`${name} (${mode}, ${game.number}): no answer for 60 s`);
    if (violations.length > 30) return;
    for (const [key, release] of current.released) {
      if (isFinal || release.isAdding || release.id > committedId) continue;
      release.isAdding = true;
      game.addKeys([key]).then(
        () => {
          release.isAdded = true;
          countEvent("added keys");
        },
        (error) => countEvent(`addKeys ${error.code}`),
      );
    }
    isFinished = isFinal && results[0];
    if (drawBelow(5) === 0)
      ledgerCheck ??= checkLedger()
        .catch((error) => countEvent(`read ${error.code}`))
        .finally(() => (ledgerCheck = null));
    await sleep(100);
  }
  await ledgerCheck;
  hasEnded = true;
  const wallet = (await client.read([`wallet/${name}`])).getInteger(`wallet/${name}`);
  if ((await checkLedger()) !== current.id || wallet !== 60n)
    reportViolation(`${name}: wrong final state, wallet ${wallet}`);
  countEvent("finished matches");
}

async function injectFaults(cluster) {
  // Restarted voters take frequent snapshots, so that models are also loaded from those.
  for (const { command } of cluster.voters) {
    const path = command[command.indexOf("--config") + 1];
    writeFileSync(
      path,
      `snapshot_interval_bytes = 1048576\n${readFileSync(path, "utf8").replace(/^snapshot_interval_bytes.*/m, "")}`,
    );
  }
  await sleep(15_000);
  while (isRunning) {
    const kind = drawItem([
      "kill",
      "kill",
      "drain",
      "pause",
      "pause",
      "kill voter",
      "pause voter",
      "kill voters",
      "empty voter",
    ]);
    const nodes =
      kind === "kill voters"
        ? cluster.voters
        : [drawItem(kind.includes("voter") ? cluster.voters : cluster.executors)];
    logLine(`${kind} ${nodes.map((node) => node.name)}`);
    countEvent(`fault ${kind}`);
    if (kind.startsWith("pause")) {
      cluster.signalNode(nodes[0], "SIGSTOP");
      await sleep(drawItem([500, 2000, 9000]));
      cluster.signalNode(nodes[0], "SIGCONT");
    } else {
      if (!kind.includes("voter")) await collectMetrics(cluster, nodes[0]);
      await Promise.all(
        nodes.map((node) => cluster.stopNode(node, kind === "drain" ? "SIGTERM" : "SIGKILL")),
      );
      if (kind === "empty voter") rmSync(nodes[0].data_dir, { recursive: true });
      await sleep(drawItem([0, 1500]));
      nodes.forEach((node) => cluster.startNode(node));
    }
    await sleep(2000 + drawBelow(6000));
  }
}

async function collectMetrics(cluster, node) {
  for (const name of [
    "modeled_checkpoints_total",
    "published_model_bytes_total",
    "applied_ticks_total",
  ])
    counts[name] = (counts[name] ?? 0) + (await cluster.getMetric(node, name).catch(() => 0));
}

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({
    executorCount: 3,
    genesis: getOption("writes-per-s") && { writes_per_s: getOption("writes-per-s") },
  });
  const client = await cluster.connect();
  const program = await client.deployProgram(readFileSync("tests/cases/support/interpreter.wasm"));
  const workers = Array.from({ length: Number(getOption("matches", 40)) }, async (_, worker) => {
    for (let round = 0; isRunning && round < 200; round++)
      await runMatch(client, `m${worker}.${round}`, worker % 2 ? program : undefined).catch(
        (error) =>
          logLine(`m${worker}.${round}: ${countEvent(`aborted ${error.code}`)} ${error.stack}`),
      );
  });
  const faults = isControl ? null : injectFaults(cluster);
  await sleep(1000 * Number(getOption("seconds", 90)));
  isRunning = false;
  await Promise.all([faults, ...workers]);
  for (const node of cluster.executors) await collectMetrics(cluster, node);
  for (const node of cluster.nodes)
    if (!cluster.isRunning(node)) reportViolation(`${node.name} has exited`);
  for (const line of cluster.searchLogs(/panicked|ERROR/)) reportViolation(line);
  counts["model switches"] = cluster.searchLogs(/using a new checkpoint model/).length;
  console.log(JSON.stringify(counts));
  return { hasPassed: violations.length === 0, message: `${violations.length} violations` };
});
