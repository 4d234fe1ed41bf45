// Random load and faults through the TypeScript SDK, with a checker. Usage: client-load.mjs SEED SECONDS FAULTS
// Each transaction adds 1 to a counter of its own, so the final records decide every outcome.
import { createHash } from "node:crypto";
import { Transaction, runCase, settle, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { createNetwork } from "../support/network.mjs";

let seed = Number(process.argv[2] ?? 1);
const deadline = Date.now() + 1000 * Number(process.argv[3] ?? 60);
const faultKinds = (process.argv[4] ?? "kill,drain,pause,ledger,ledgerpause").split(",");
function getRandom() {
  seed = (seed + 0x6d2b79f5) | 0;
  let mixed = Math.imul(seed ^ (seed >>> 15), 1 | seed);
  mixed = (mixed + Math.imul(mixed ^ (mixed >>> 7), 61 | mixed)) ^ mixed;
  return ((mixed ^ (mixed >>> 14)) >>> 0) / 2 ** 32;
}
const drawInteger = (limit) => Math.floor(getRandom() * limit);
const drawItem = (items) => items[drawInteger(items.length)];
const drawBoolean = (probability) => getRandom() < probability;
const counts = {};
const countEvent = (name) => (counts[name] = (counts[name] ?? 0) + 1);
let violationCount = 0;
function reportViolation(kind, details) {
  violationCount++;
  if (countEvent(`violation ${kind}`) <= 4)
    console.log(new Date().toISOString(), "VIOLATION", kind, details);
}
const hashValue = (value) =>
  value ? createHash("md5").update(value).digest("hex").slice(0, 8) : null;
const COUNTER_COUNT = 1000;

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 3, replicaCount: 1 });
  const client = await cluster.connect();
  const createPeer = async (options) => {
    const network = await createNetwork(cluster.profilePath);
    return {
      network,
      client: await cluster.connect({ ...options, createSocket: network.createSocket }),
    };
  };
  const owners = await Promise.all([0, 1, 2].map(() => createPeer()));
  const guests = await Promise.all([0, 1, 2].map(() => createPeer({ key: undefined })));

  async function runMatch(name) {
    const [marker, prefix] = [`${name}/counters`, `${name}/unit/`];
    const fixedKeys = [0, 1, 2].map((index) => `${name}/fixed/${index}`);
    const extraKeys = [0, 1, 2].map((index) => `${name}/extra/${index}`);
    const replay = drawBoolean(0.4);
    const handleOptions = { replay, autoResume: true };
    const terms = {
      standby: drawBoolean(0.4),
      reassign: drawBoolean(0.3),
      checkpointIntervalMs: drawItem([400, 1000, 4000]),
    };
    const log = [JSON.stringify({ name, replay, ...terms })];
    const appendLog = (text) => log.push(`${Date.now() % 1e6} ${text}`);
    const [handles, transactions, states] = [[], [], new Map()];
    const observeState = (state, source, isFiltered) => {
      for (const key of new Set([...state.keys, ...[0, 1, 2, 3].map((index) => prefix + index)])) {
        if (extraKeys.includes(key) || (isFiltered && key !== marker && key !== `${prefix}1`))
          continue;
        const id = `${state.delegation}.${state.sequence} ${key}`;
        const entry = {
          hash: hashValue(state.getValue(key)),
          version: state.getVersion(key),
          source,
        };
        const known = states.get(id);
        if (!known) states.set(id, entry);
        else if (
          known.hash !== entry.hash ||
          (known.version && entry.version && known.version !== entry.version)
        )
          reportViolation("state", JSON.stringify({ id, known, entry, log }));
      }
    };
    const addHandle = (handle, kind, isFiltered = false) => {
      const entry = { handle, kind, label: `${kind}${handles.length}`, isClosed: false };
      let previous = handle.state;
      handle.addListener((event) => {
        if (event.type !== "update")
          appendLog(
            `${entry.label} ${event.type} ${event.connectionState ?? event.reason?.code ?? event.delegation?.end?.reason ?? ""} ${event.state ? `${event.state.delegation}.${event.state.sequence}` : ""}`,
          );
        countEvent(event.type);
        if (event.state) {
          observeState(event.state, `${entry.label} ${event.type}`, isFiltered);
          if (
            event.type === "update" &&
            event.state.sequence !== previous.sequence + (event.writer === null ? 0 : 1)
          )
            reportViolation("update gap", log.join("\n"));
          if (
            event.type === "opened" &&
            event.state.sequence < previous.sequence &&
            !(replay && kind === "owner")
          )
            reportViolation("unannounced rollback", log.join("\n"));
          previous = event.state;
        }
        if (event.type === "rolled_back")
          setTimeout(() => handle.acknowledgeRollback(), drawInteger(300));
        if (event.type === "closed") entry.isClosed = true;
      });
      appendLog(`${entry.label} created`);
      handles.push(entry);
      return entry;
    };
    const submitTransaction = (entry, isFinish) => {
      if (transactions.length >= COUNTER_COUNT - (isFinish ? 0 : 50)) return undefined;
      const record = { index: transactions.length, label: entry.label, time: Date.now() % 1e6 };
      const transaction = new Transaction();
      const key = drawItem([
        ...fixedKeys,
        prefix + drawInteger(4),
        prefix + drawInteger(4),
        drawItem(extraKeys),
      ]);
      const choice = isFinish ? -1 : drawInteger(12);
      if (choice === 0 && entry.handle.state.keys.includes(key))
        transaction.expectUnchanged(entry.handle.state, [key]);
      if (choice === 1) transaction.expectAbsent(key);
      if (choice >= 0 && choice < 6) transaction.put(key, "x".repeat(drawInteger(4)));
      if (choice === 6 || choice === 7) transaction.delete(key);
      if (choice === 8 && extraKeys.includes(key)) transaction.release(key);
      transaction.add(marker, 1, 8 * record.index);
      const outcome = isFinish
        ? entry.handle.finish(transaction, String(record.index))
        : entry.handle.apply(transaction).then((applied) => (record.applied = applied).committed);
      record.done = outcome.then(
        () => (record.outcome = "committed"),
        (error) => (record.outcome = error.code ?? String(error)),
      );
      transactions.push(record);
      return record;
    };
    const opened = await settle(
      drawItem(owners).client.delegate(name, {
        ...handleOptions,
        ...terms,
        subscribe: drawBoolean(0.6),
        keys: [marker, ...fixedKeys],
        prefixes: [prefix],
        transaction: new Transaction().put(marker, new Uint8Array(8 * COUNTER_COUNT)),
      }),
      100_000,
    );
    if (opened.isPending) return reportViolation("delegate pending", name);
    if (opened.error) {
      const isPresent = (await client.read([marker])).getValue(marker) !== null;
      if (isPresent && !["outcome_unknown", "stale_delegation"].includes(opened.error.code))
        reportViolation("refusal with effect", opened.error.message);
      return countEvent(`delegate ${opened.error.code}`);
    }
    let owner = addHandle(opened.value, "owner");
    const everyKey = { prefixes: [`${name}/`] };
    const scope = {
      keys: [marker],
      operations: ["add"],
      rules: ["put", "delete", "release"].map((allow) => ({ allow, ...everyKey })),
    };
    const calls = [];
    const trackCall = (label, promise) => {
      appendLog(`call ${label}`);
      calls.push(
        settle(promise, 100_000).then(({ error, isPending }) => {
          appendLog(`result ${label} ${error?.code ?? ""}`);
          countEvent(`${label} ${error ? (error.code ?? error.message) : "ok"}`);
          if (isPending) reportViolation(`${label} pending`, log.join("\n"));
        }),
      );
    };
    const attachOwner = async (peerClient) =>
      (owner = addHandle(
        await peerClient.attach(name, { ...handleOptions, subscribe: drawBoolean(0.5) }),
        "owner",
      ));
    for (
      const endTime = Date.now() + 4000 + drawInteger(20_000);
      Date.now() < endTime;
      await sleep(drawInteger(200))
    ) {
      const writers = handles.filter((entry) => !entry.isClosed && entry.kind !== "observer");
      if (writers.length > 0)
        for (let [count, entry] = [1 + drawInteger(5), drawItem(writers)]; count > 0; count--)
          submitTransaction(entry);
      const choice = drawInteger(120);
      if (choice < 2) trackCall("attach", attachOwner(drawItem(owners).client));
      else if (choice < 6 && !replay) {
        const isFiltered = drawBoolean(0.4);
        const filter = isFiltered
          ? {
              readable: { keys: [marker], prefixes: [`${prefix}1`] },
              filterOnly: true,
              // A rule must name each hidden key that it may put.
              rules: scope.rules.map(({ allow }) => ({
                allow,
                keys: [...fixedKeys, ...extraKeys, ...[0, 1, 2, 3].map((index) => prefix + index)],
              })),
            }
          : {};
        const token = owner.handle.issueToken(1 + drawInteger(2), { ...scope, ...filter });
        trackCall(
          "join",
          drawItem(guests)
            .client.join(token, { subscribe: drawBoolean(0.7) })
            .then((handle) => addHandle(handle, "player", isFiltered)),
        );
      } else if (choice === 6)
        trackCall(
          "observe",
          drawItem(guests)
            .client.join(owner.handle.issueObserverToken(), { subscribe: true })
            .then((handle) => addHandle(handle, "observer")),
        );
      else if (choice === 7 && writers.length > 0) {
        const entry = drawItem(writers);
        appendLog(`${entry.label} close()`);
        entry.handle.close();
        if (entry === owner) trackCall("attach", attachOwner(drawItem(owners).client));
      } else if (choice < 11) trackCall("addKeys", owner.handle.addKeys([drawItem(extraKeys)]));
      else if (choice === 11 && drawBoolean(0.4)) {
        const { handle } = owner;
        trackCall(
          "revoke",
          handle.revoke().finally(() => handle.resume()),
        );
      } else if (choice < 20) {
        const entry = owner;
        const acknowledged = transactions.filter(
          (record) => record.label === entry.label && record.applied,
        );
        trackCall(
          "read",
          entry.handle.read().then(async (state) => {
            observeState(state, `${entry.label} read`);
            for (const record of acknowledged)
              if (
                state.getInteger(marker, 8 * record.index) !== 1n &&
                record.outcome !== "rolled_back"
              )
                reportViolation("read lacks a transaction", log.join("\n"));
          }),
        );
      }
    }
    await Promise.all(calls);
    let finish;
    for (let attempt = 0; attempt < 12 && finish?.outcome !== "committed"; attempt++) {
      if (owner.isClosed || attempt > 2) await settle(attachOwner(client), 40_000);
      finish = submitTransaction(owner, true);
      if ((await settle(finish.done, 70_000)).isPending)
        return reportViolation("finish pending", log.join("\n"));
      await sleep(400);
    }
    if (finish.outcome !== "committed")
      return reportViolation("no finish", `${finish.outcome}\n${log.join("\n")}`);
    if (
      (
        await settle(
          Promise.all([
            ...transactions.map(({ done }) => done),
            ...handles.map(({ handle }) => handle.closed),
          ]),
          50_000,
        )
      ).isPending
    )
      reportViolation("outcome pending", log.join("\n"));
    const records = await client.read([marker]);
    for (const { index, outcome, applied, label, time } of transactions) {
      countEvent(`transaction ${outcome}`);
      const count = records.getInteger(marker, 8 * index);
      if (
        count !== (outcome === "committed" ? 1n : 0n) ||
        (applied && !["committed", "rolled_back"].includes(outcome))
      )
        reportViolation(
          "outcome",
          `${label} at ${time}: ${outcome}, applied ${Boolean(applied)}, count ${count}\n${log.join("\n")}`,
        );
    }
    finishedNames.add(name);
  }

  const [finishedNames, outcomeNames] = [new Set(), new Set()];
  const runUntilDeadline = async (step) => {
    for (let index = 0; Date.now() < deadline; index++) await step(index);
  };
  const runWatch = async (peerClient) => {
    for (let height; Date.now() < deadline;) {
      try {
        for await (const block of peerClient.watch({ prefix: "write/" })) {
          if (height && block.height !== height + 1)
            reportViolation("watch order", `${height} then ${block.height}`);
          height = block.height;
          countEvent("block");
          if (Date.now() > deadline) return;
        }
      } catch (error) {
        const lag = (await client.getHeight()) - height;
        if (lag < 35)
          reportViolation(
            "watch error",
            `${error.code} ${error.message}; height ${height}, ${lag} behind`,
          );
        height = undefined;
      }
    }
  };
  void (async () => {
    for (let cursor = 0; ;) {
      try {
        for await (const entry of guests[0].client.followOutcomes(cursor)) {
          if (outcomeNames.has(entry.name) || entry.cursor <= cursor)
            reportViolation("outcome order", entry.name);
          outcomeNames.add(entry.name);
          cursor = entry.cursor;
        }
      } catch (error) {
        countEvent(`feed ${error.code}`);
        await sleep(200);
      }
    }
  })();
  const runWrite = async (key) => {
    const { error } = await settle(
      drawItem(owners).client.write(new Transaction().add(key, 1)),
      100_000,
    );
    const hasEffect = error?.transactionId
      ? (await client.resolveTransaction(error)) !== null
      : !error;
    countEvent(`write ${error?.code ?? "ok"}`);
    if ((await client.read([key])).getInteger(key) !== BigInt(hasEffect))
      reportViolation("write", `${key} ${error?.message}`);
  };
  const breakNetwork = async ({ network }) => {
    await sleep(drawInteger(9000));
    const routes = drawItem([
      [network.executor],
      [network.executor],
      [network.ledger],
      [network.ledger, network.executor],
    ]);
    const direction = drawInteger(3);
    for (const route of routes)
      [route.dropsRequests, route.dropsResponses] = [direction !== 0, direction !== 1];
    await sleep(drawItem([50, 300, 1000, 2500, 8000]));
    for (const route of routes) {
      route.setPartitioned(false);
      if (drawBoolean(0.6)) route.resetConnections();
    }
  };
  const breakNode = async () => {
    await sleep(1000 + drawInteger(4000));
    const kind = drawItem(faultKinds);
    const { name, pid } = drawItem(
      cluster.nodes.filter(({ role }) => (role === "executor") !== kind.startsWith("ledger")),
    );
    countEvent(`fault ${kind}`);
    if (kind === "client")
      return Atomics.wait(
        new Int32Array(new SharedArrayBuffer(4)),
        0,
        0,
        drawItem([1500, 7000, 12_000]),
      );
    if (kind === "outage") {
      const voters = cluster.nodes.filter(({ role }) => role === "ledger").slice(drawInteger(3));
      for (const voter of voters) cluster.signalNode(voter.name, "SIGKILL");
      await sleep(drawItem([500, 9000]));
      return Promise.all(voters.map((voter) => cluster.startNode(voter.name)));
    }
    if (kind.endsWith("pause")) {
      cluster.signalNode(name, "SIGSTOP");
      await sleep(drawItem([500, 2000, 8000]));
      return cluster.signalNode(name, "SIGCONT");
    }
    cluster.signalNode(name, kind === "drain" ? "SIGTERM" : "SIGKILL");
    for (let count = 0; count < 400; count++, await sleep(100))
      try {
        process.kill(pid, 0);
      } catch {
        break;
      }
    await sleep(drawItem([0, 0, 500, 3000]));
    return cluster.startNode(name);
  };
  await Promise.all([
    ...Array.from({ length: 24 }, (_, lane) =>
      runUntilDeadline((index) => runMatch(`match/${lane}/${index}`)),
    ),
    ...[0, 1, 2, 3].map((lane) => runUntilDeadline((index) => runWrite(`write/${lane}/${index}`))),
    ...[...owners, ...guests].map((peer) => runUntilDeadline(() => breakNetwork(peer))),
    ...[client, ...guests.map((peer) => peer.client)].map(runWatch),
    runUntilDeadline(breakNode),
  ]);
  await sleep(6000);
  for (const name of finishedNames)
    if (!outcomeNames.has(name)) reportViolation("outcome missing", name);
  console.log(JSON.stringify(Object.fromEntries(Object.entries(counts).sort())));
  return {
    hasPassed: violationCount === 0,
    message: `${violationCount} violations in ${finishedNames.size} matches`,
  };
});
