// Runs matches with standbys under drains, kills, pauses, cuts and elections, and checks each
// against a model.
// Environment: SEED, SECONDS_TO_RUN, EXECUTORS, MATCHES, TTL, WRITES_PER_S, PER_WRITE, LARGE, FAULTS, SNAPSHOT_BYTES,
// MORE_DRAINS (the probability that each other executor drains too), and BUSY: that many program matches cause rebalancing, and each fault then follows a round.
import { execFileSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { BUSY_PROGRAM } from "../support/busy-program.mjs";
import {
  TIMEOUT,
  Transaction,
  isControl,
  runCase,
  sleep,
  waitUntil,
  withTimeout,
} from "../support/case.mjs";
import { Cluster, editToml } from "../support/cluster.mjs";

const getSetting = (name, fallback) => Number(process.env[name] ?? fallback);
let seed = getSetting("SEED", 1) * 7919 + 13;
const drawFraction = () => (seed = (seed * 48271) % 2147483647) / 2147483647;
const drawInteger = (limit) => Math.floor(drawFraction() * limit);
const drawItem = (items) => items[drawInteger(items.length)];
const log = (...args) => console.log(new Date().toISOString().slice(14, 23), ...args);
const violations = [];
const report = (message) => (violations.push(message), log("VIOLATION", message));
const counts = {};
const count = (name) => (counts[name] = (counts[name] ?? 0) + 1);

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: getSetting("EXECUTORS", 4), genesis: {} });
  editToml(cluster.genesisPath, ({ parameters }) => {
    parameters.lease_ttl_blocks = getSetting("TTL", 15);
    parameters.budget.writes_per_s = getSetting("WRITES_PER_S", 2000);
    parameters.budget.max_delegations_per_write = getSetting("PER_WRITE", 64);
  });
  const snapshotBytes = getSetting("SNAPSHOT_BYTES", 1 << 28);
  cluster.voters.forEach((voter) =>
    editToml(voter.config, (config) => (config.snapshot_interval_bytes = snapshotBytes)),
  );
  cluster.executors.forEach((executor, index) => {
    cluster.setHost(executor, `127.0.0.${index + 2}`);
  });
  await cluster.startNodes();
  const client = await cluster.connect();
  const busyCount = getSetting("BUSY", 0);
  const program = await client.deployProgram(BUSY_PROGRAM);
  const busyGames = await Promise.all(
    Array.from({ length: busyCount }, async (_, index) => {
      const name = `busy${index}`;
      const game = await client.delegate(name, {
        keys: [name],
        transaction: new Transaction().add(name, 1),
        program,
        tickMs: 25,
        fuel: 5000000,
        standby: true,
        subscribe: true,
      });
      let lastCount = 0n;
      game.addListener(({ type, state }) => {
        if (type === "rolled_back") report(`${name} was rolled back`);
        if (type === "failed_over" || type === "ended") count(`busy_${type}`);
        if (type !== "update" && type !== "opened") return;
        const tickCount = state.getInteger(name);
        if (tickCount < lastCount || tickCount !== BigInt(state.sequence + 1))
          report(`${name}: ${tickCount} after ${lastCount}, at sequence ${state.sequence}`);
        lastCount = tickCount;
      });
      return game;
    }),
  );
  const endTime = Date.now() + 1000 * getSetting("SECONDS_TO_RUN", 120);
  const matches = new Set();

  async function runMatch(name) {
    const isLarge = drawFraction() < getSetting("LARGE", 0.1);
    const hasStandby = drawFraction() < 0.85;
    const keys = [
      `${name}/count`,
      `${name}/pool`,
      `${name}/guest`,
      ...Array.from({ length: isLarge ? 7 : 0 }, (_, i) => `${name}/blob${i}`),
    ];
    const model = new Map();
    const wallet = `${name}/wallet`;
    const transaction = new Transaction().add(wallet, 1000).add(keys[1], 1);
    for (const key of keys.slice(3))
      (model.set(key, randomBytes(60000)), transaction.put(key, model.get(key)));
    const durationMs = drawFraction() < 0.15 ? 3000 + drawInteger(8000) : undefined;
    const checkpointIntervalMs = drawItem([400, 1000, 1000, 4000]);
    const match = { name, step: "delegate", stepTime: Date.now(), wasUnprotected: false };
    matches.add(match);
    const runStep = (step, promise) => (
      Object.assign(match, { step, stepTime: Date.now() }),
      count(step),
      promise
    );
    let [expectedCount, guestCount, feeCount, isExact] = [0n, 0n, 0n, true];
    let [committedCount, firstRolledBack, pendingCount] = [0n, undefined, 0];
    try {
      const options = {
        keys,
        prefixes: [`${name}/unit/`],
        transaction,
        standby: hasStandby,
        durationMs,
        checkpointIntervalMs,
        subscribe: drawFraction() < 0.5,
      };
      const game = (match.game = await client.delegate(name, options));
      game.addListener(
        (event) => ["failed_over", "rolled_back"].includes(event.type) && count(event.type),
      );
      const added = [];
      const applyCounted = async (step, it, update) => {
        const applied = await runStep(step, game.apply(it.add(keys[0], 1)));
        const number = ++expectedCount;
        update?.();
        pendingCount++;
        applied.committed
          .then(
            () => (committedCount = number),
            () => (firstRolledBack ??= number),
          )
          .finally(() => pendingCount--);
        return applied;
      };
      try {
        for (let stepCount = 10 + drawInteger(120); stepCount > 0 || durationMs; stepCount--) {
          const choice = drawInteger(100);
          const value = randomBytes(1 + drawInteger(40));
          if (choice < 6) {
            const key = `${name}/joiner${drawInteger(4)}`;
            if (added.includes(key)) continue;
            const fees =
              drawFraction() < 0.5 ? [{ source: wallet, target: keys[1], amount: 1 }] : undefined;
            await runStep("add_keys", game.addKeys([key], { fees, requestId: `r${stepCount}` }));
            (added.push(key), (feeCount += fees ? 1n : 0n));
          } else if (choice < 12 && added.length) {
            const key = added.shift();
            const applied = await applyCounted(
              "release",
              new Transaction().put(key, value).release(key),
              () => model.set(key, value),
            );
            await runStep("release_commit", applied.committed);
          } else if (choice < 15) {
            const guest = await runStep(
              "attach",
              client.attach(name, { slot: 1 + drawInteger(3) }),
            );
            try {
              isExact = false;
              await runStep("guest_apply", guest.apply(new Transaction().add(keys[2], 1)));
              (guestCount++, (isExact = true));
            } finally {
              guest.close();
            }
          } else if (choice < 16 && !durationMs) {
            await runStep("revoke", game.revoke());
            if ((await client.getDelegation(game.number)).end?.isReverted)
              throw new Error("the revoke reverted");
            await runStep("resume", game.resume());
            game.acknowledgeRollback(); // A successor on a dead executor reverts without a loss.
          } else if (choice < 18 && !durationMs) {
            await runStep("extend", game.extend(2400000)).catch((error) =>
              count(`extend_${error.code}`),
            );
          } else if (choice < 24) {
            const state = await runStep("read", game.read());
            if (state.getInteger(keys[0]) !== expectedCount)
              report(`${name}: read ${state.getInteger(keys[0])}, expected ${expectedCount}`);
          } else if (choice < 40) {
            const key = `${name}/unit/${drawInteger(6)}`;
            await applyCounted("apply", new Transaction().delete(key), () => model.set(key, null));
          } else {
            const key = drawItem([`${name}/unit/${drawInteger(6)}`, ...added, ...keys.slice(3, 5)]);
            const bytes = key.includes("blob") ? randomBytes(60000) : value;
            await applyCounted("apply", new Transaction().put(key, bytes), () =>
              model.set(key, bytes),
            );
          }
          await sleep(drawInteger(100));
        }
        await runStep("finish", game.finish(new Transaction().add(keys[0], 1), "done"));
        committedCount = ++expectedCount;
        match.isFinished = true;
      } catch (error) {
        match.error = `${match.step}: ${error.code}: ${error.message}`;
      }
      const info = await runStep(
        "end",
        waitUntil(
          "the end",
          20000,
          async () => {
            const it = await client.getDelegation(game.number);
            return it.end && it.end.continuation.type !== "successor" && it;
          },
          { intervalMs: 300, retriesErrors: true },
        ).catch(() => null),
      );
      if (!info)
        return (report(`${name} (${game.number}) is active after ${match.error}`), game.abandon());
      await waitUntil("outcomes", 20000, () => pendingCount === 0).catch(() =>
        report(`${name}: ${pendingCount} transactions have no outcome`),
      );
      count(`end_${info.end.reason}${info.end.isReverted ? "_reverted" : ""}`);
      if (
        info.end.isReverted &&
        !match.wasUnprotected &&
        info.assignment.startHeight < lastFaultHeight - 1
      ) {
        report(
          `${name} (${game.number}, standby ${hasStandby}) reverted on ${info.executor}: ${info.end.reason} at ${info.end.height}`,
        );
      }
      const lacksRoom =
        info.end.reason === "moved" && (cluster.executors.length === 2 || process.env.MORE_DRAINS);
      if (
        !info.end.isReverted &&
        !match.isFinished &&
        info.end.reason !== "timed_out" &&
        !lacksRoom
      )
        report(`${name} (${game.number}): ${info.end.reason}, ${match.error}`);
      const records = await client.read([...new Set([...keys, wallet, ...model.keys()])]);
      const ledgerCount = records.getInteger(keys[0]);
      if (
        ledgerCount < committedCount ||
        ledgerCount > expectedCount ||
        ledgerCount >= firstRolledBack
      ) {
        report(
          `${name}: the ledger has ${ledgerCount}; committed ${committedCount}, applied ${expectedCount}, first rolled back ${firstRolledBack}, ${match.error}`,
        );
      }
      const sumBalance = (key) => records.getInteger(key) + records.getHeldCredit(key);
      if (sumBalance(wallet) + sumBalance(keys[1]) !== 1001n)
        report(`${name}: the total is ${sumBalance(wallet) + sumBalance(keys[1])}`);
      if (!info.end.isReverted) {
        if (ledgerCount !== expectedCount)
          report(`${name}: count ${ledgerCount}, expected ${expectedCount}`);
        if (isExact && records.getInteger(keys[2]) !== guestCount)
          report(`${name}: guest count differs`);
        if (match.isFinished && records.getInteger(keys[1]) !== feeCount + 1n)
          report(`${name}: pool differs`);
        for (const [key, value] of model) {
          if (Buffer.compare(records.getValue(key) ?? Buffer.alloc(0), value ?? Buffer.alloc(0)))
            report(`${name}: ${key} differs`);
        }
      }
      game.close();
    } catch (error) {
      log(`note: ${name} at ${match.step}: ${error.code} ${error.message}`);
    } finally {
      matches.delete(match);
    }
  }

  const watchdog = setInterval(() => {
    for (const match of matches) {
      if (Date.now() - match.stepTime > 22000 && !match.isReported) {
        match.isReported = true;
        report(`${match.name} (${match.game?.number}) has waited 22 s in ${match.step}`);
      }
    }
  }, 1000);
  const workers = Array.from({ length: getSetting("MATCHES", 40) }, async (_, worker) => {
    for (let round = 0; Date.now() < endTime; round++) await runMatch(`m${worker}x${round}`);
  });

  let lastFaultHeight = 0;
  const markUnprotected = async (executor) => {
    const leaseIds = leases.filter((it) => it.executor === executor.name).map((it) => it.id);
    for (const match of matches) {
      if (
        !match.game ||
        match.step === "resume" ||
        (!match.game.standby && (leaseIds.includes(match.game.assignment.lease) || isDraining))
      )
        match.wasUnprotected = true;
    }
  };
  const runNft = (rules) =>
    execFileSync("nft", ["-f", "-"], {
      input: `flush ruleset\ntable ip faults { chain output { type filter hook output priority 0;\n${rules.join("\n")}\n}\n}\n`,
    });
  const cutLinks = async (rules, ms) => (runNft(rules), await sleep(ms), runNft([]));
  let voterPorts;
  editToml(
    cluster.executors[0].config,
    (config) => (voterPorts = config.voters.map((it) => it.split(":")[1]).join(",")),
  );
  const failures = {
    kill: async (it) => (
      await cluster.stopNode(it, "SIGKILL"),
      await sleep(drawItem([0, 0, 1000, 8000]))
    ),
    short_pause: (it) => cluster.pauseNode(it, 200 + drawInteger(900)),
    pause: (it) => cluster.pauseNode(it, 1000 + drawInteger(1500)),
    long_pause: (it) => cluster.pauseNode(it, 4000 + drawInteger(6000)),
    cut_ledger: (it) =>
      cutLinks(
        [`meta skgid ${it.groupId} th dport { ${voterPorts} } drop`],
        1000 + drawInteger(9000),
      ),
    cut_peers: (it) =>
      cutLinks(
        [
          `ip saddr ${it.host} ip daddr != 127.0.0.1 drop`,
          `ip daddr ${it.host} ip saddr != 127.0.0.1 drop`,
        ],
        200 + drawInteger(4000),
      ),
    reset_peers: (it) =>
      cutLinks(
        [`ip saddr ${it.host} ip daddr != 127.0.0.1 tcp flags & rst == 0 reject with tcp reset`],
        30 + drawInteger(200),
      ),
    cut_clients: (it) =>
      cutLinks([`ip saddr 127.0.0.1 ip daddr ${it.host} drop`], 500 + drawInteger(2000)),
    kill_leader: async () => {
      const leader = await cluster.findLeader();
      if (leader)
        (await cluster.stopNode(leader, "SIGKILL"),
          await sleep(2000),
          await cluster.startNodes([leader]));
    },
    pause_leader: async () => {
      const leader = await cluster.findLeader();
      if (leader) await cluster.pauseNode(leader, 500 + drawInteger(4000));
    },
    outage: async () => {
      await Promise.all(cluster.voters.map((it) => cluster.stopNode(it, "SIGKILL")));
      await sleep(drawInteger(7000));
      await cluster.startNodes(cluster.voters);
    },
  };
  const failureNames = process.env.FAULTS?.split(",") ?? Object.keys(failures);
  let [leases, isDraining] = [[], false];
  while (Date.now() < endTime && !isControl) {
    const isProtected = async () =>
      (
        await Promise.all(
          cluster.executors.map((it) => cluster.getMetric(it, "unprotected_delegations")),
        )
      ).every((it) => it === 0);
    await sleep(1500);
    await waitUntil("protection", 40000, isProtected, {
      intervalMs: 200,
      retriesErrors: true,
    }).catch(() => report("delegations were unprotected for 40 s"));
    if (busyCount > 0) {
      await sleep(3000);
      for await (const block of client.watch({ prefix: "none" }))
        if (block.height % 20 === 0) break;
    }
    leases = await client.listLeases();
    lastFaultHeight = (await client.read(["height"])).height;
    const [drained, target, failure] = [
      drawItem(cluster.executors),
      drawItem(cluster.executors),
      drawItem(failureNames),
    ];
    isDraining = drawFraction() < (busyCount > 0 ? 0.4 : 0.7);
    const hasElection = drawFraction() < 0.15 && !/leader|outage/.test(failure);
    const delayMs = drawInteger(1600);
    log(
      `height ${lastFaultHeight}: ${isDraining ? `drain ${drained.name}, after ${delayMs} ms ` : ""}${failure} ${target.name}${hasElection ? " with an election" : ""}`,
    );
    count(`fault_${failure}`);
    const others = cluster.executors.filter(
      (it) => it !== drained && drawFraction() < getSetting("MORE_DRAINS", 0),
    );
    const drainLater = (it) => sleep(drawInteger(1500)).then(() => cluster.stopNode(it, "SIGTERM"));
    const drain =
      isDraining && Promise.all([cluster.stopNode(drained, "SIGTERM"), ...others.map(drainLater)]);
    await sleep(delayMs);
    if (/^(kill|long_pause|cut_ledger)$/.test(failure) || getSetting("TTL", 15) < 15)
      await markUnprotected(target);
    await Promise.all([
      failures[failure](target),
      hasElection && sleep(drawInteger(500)).then(failures.kill_leader),
    ]);
    if ((await withTimeout(Promise.resolve(drain), 35000)) === TIMEOUT) {
      report(`${drained.name} has not drained after 35 s`);
      await cluster.stopNode(drained, "SIGKILL");
    }
    await cluster.startNodes(
      cluster.executors.filter((it) => it.child.exitCode !== null || it.child.signalCode !== null),
    );
  }
  if ((await withTimeout(Promise.all(workers), 60000)) === TIMEOUT)
    report(`${matches.size} matches did not end`);
  clearInterval(watchdog);
  if (
    (await withTimeout(
      Promise.all(
        busyGames.map((game, index) => game.finish(new Transaction().add(`busy${index}`, 1))),
      ),
      20000,
    )) === TIMEOUT
  )
    report("a program match did not finish");
  cluster.unexpectedExits.forEach((it) => report(`exit: ${JSON.stringify(it)}`));
  cluster
    .searchLogs(/panic|ERROR/)
    .slice(0, 25)
    .forEach((line) => log(line));
  log(JSON.stringify(counts));
  return { hasPassed: violations.length === 0, message: `${violations.length} violations` };
});
