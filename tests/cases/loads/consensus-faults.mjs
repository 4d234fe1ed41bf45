// Load and checker: direct writes, default reads on every node, a watch and delegations, under random
// faults of ledger nodes only. Options: --seed, --duration-s, --faults NAME,NAME, --matches, --units, --tick-ms, --snapshot-bytes,
// --writers, --writes-per-s, --lease-ttl-blocks, --cut-executors, --cut-clients, --clock-jumps. The fault `diverge` changes a record in a node's memory.
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import { createRequire } from "node:module";
import {
  Transaction,
  getOption,
  isControl,
  log,
  pollUntil,
  runCase,
  runShell,
  sleep,
} from "../support/case.mjs";
import { Cluster, replaceInFile } from "../support/cluster.mjs";
import { enableDiskFaults } from "../support/disk-faults.mjs";
import { setRules } from "../support/firewall.mjs";
import { requestJson } from "../support/http.mjs";

let randomState = getOption("seed", 1) * 2654435761;
function drawFraction() {
  let value = (randomState = (randomState + 0x6d2b79f5) | 0);
  value = Math.imul(value ^ (value >>> 15), value | 1);
  value ^= value + Math.imul(value ^ (value >>> 7), value | 61);
  return ((value ^ (value >>> 14)) >>> 0) / 2 ** 32;
}
const drawInteger = (limit) => Math.floor(drawFraction() * limit);
const drawSample = (items, count) =>
  items
    .map((item) => [drawFraction(), item])
    .sort((a, b) => a[0] - b[0])
    .slice(0, count)
    .map(([, item]) => item);
const drawItem = (items) => items[drawInteger(items.length)];

await runCase(async () => {
  const genesisSettings = {
    lease_ttl_blocks: getOption("lease-ttl-blocks", 15),
    writes_per_s: getOption("writes-per-s", 2000),
  };
  const cluster = await Cluster.create({
    executorCount: 2,
    replicaCount: 1,
    genesis: genesisSettings,
    snapshotIntervalBytes: getOption("snapshot-bytes", 100000),
    mtu: 1500,
  });
  const { voters, ledgerNodes } = cluster;
  const [violations, counts] = [[], {}];
  const addCount = (name) => (counts[name] = (counts[name] ?? 0) + 1);
  const reportViolation = (message) => violations.push(message) < 40 && log("VIOLATION", message);
  cluster.handleExit = (node, code, signal) =>
    node.mayExit ||
    reportViolation(
      `${node.name} exited with ${code ?? signal}: ${fs.readFileSync(node.log, "utf8").slice(-600)}`,
    );
  enableDiskFaults(cluster);
  for (const node of ledgerNodes) {
    node.mountPoint = `${cluster.directory}/disk-${node.name}`;
    runShell(`mkdir ${node.mountPoint}; mount -t tmpfs -o size=200m tmpfs ${node.mountPoint}`);
    node.data_dir = `${node.mountPoint}/data`;
    replaceInFile(node.config, /^data_dir = .*/m, `data_dir = "${node.data_dir}"`);
    process.prependListener("exit", () => runShell(`umount -l ${node.mountPoint}`));
  }
  const hasClockJumps = process.argv.includes("--clock-jumps");
  for (const node of hasClockJumps ? cluster.nodes : []) {
    const [library, file] = [
      runShell("find /usr/lib -name libfaketimeMT.so.1"),
      `${cluster.directory}/clock-${node.name}`,
    ];
    fs.writeFileSync(file, "+0");
    node.environment = {
      ...node.environment,
      LD_PRELOAD: `${node.environment?.LD_PRELOAD ?? ""} ${library}`,
      FAKETIME_TIMESTAMP_FILE: file,
      FAKETIME_CACHE_DURATION: "1",
      FAKETIME_DONT_FAKE_MONOTONIC: "1",
    };
    setInterval(
      () => fs.writeFileSync(file, drawItem(["+0", "-30", "+30", "-400d", "+4000d", "-15000d"])),
      3000,
    );
  }
  await cluster.startNodes();
  let [isRunning, confirmedHeight] = [true, 0];
  const tasks = [];
  const repeatTask = (runStep) =>
    tasks.push(
      (async () => {
        while (isRunning) await runStep();
      })(),
    );
  const valuesByHeight = new Map();
  const checkUnique = (key, value) => {
    if ((valuesByHeight.get(key) ?? value) !== value)
      reportViolation(`${key} is ${value}, and was ${valuesByHeight.get(key)}`);
    valuesByHeight.set(key, value);
  };

  const writes = [];
  const NodeWebSocket = createRequire(`${process.cwd()}/`)("ws");
  const createSocket = (url) =>
    new NodeWebSocket(url, { localAddress: "127.0.0.9", perMessageDeflate: false });
  const clients = await Promise.all(
    [2500, 30000].map((timeoutMs) => cluster.connect({ timeoutMs, createSocket })),
  );
  const marker = randomBytes(24);
  await clients[1].write(new Transaction().put("canary", Buffer.concat([Buffer.alloc(8), marker])));
  for (let index = 0; index < getOption("writers", 24); index += 1) {
    repeatTask(async () => {
      const write = { key: `write/${writes.length}`, outcome: "outcome_unknown" };
      writes.push(write);
      const transaction = new Transaction().add(write.key, 1).add("total", 1).add("canary", 1);
      if (index % 4 === 1) transaction.add("stock", 1);
      if (index % 4 >= 2) transaction.transfer("stock", "sold", 1);
      if (index < 2) transaction.put(`filler/${writes.length % 200}`, randomBytes(30000));
      try {
        write.version = await clients[index % 2].write(transaction);
        write.outcome = "committed";
        confirmedHeight = Math.max(confirmedHeight, parseInt(write.version));
      } catch (error) {
        write.outcome = error.code;
      }
      addCount(`write ${write.outcome}`);
      await sleep(Math.random() * 400);
    });
  }

  const matches = [];
  // Regular changes of these records make the executors publish models, and the leader send previews.
  const listUnitKeys = (index) =>
    Array.from({ length: getOption("units", 0) }, (_, unit) => `match/${index}/unit/${unit}`);
  const moveUnits = (index, tick) =>
    listUnitKeys(index).reduce(
      (transaction, key, unit) =>
        transaction.put(
          key,
          new Uint8Array(
            Uint32Array.from(
              { length: 16 },
              (_, field) => index * 977 + unit * 131 + tick * (field + 1) * 257,
            ).buffer,
          ),
        ),
      new Transaction(),
    );
  await Promise.all(
    Array.from({ length: getOption("matches", 12) }, async (_, index) => {
      const match = {
        keys: [`match/${index}/a`, `match/${index}/b`],
        committedCount: 0,
        appliedCount: 0,
      };
      match.handle = await clients[1].delegate(`match/${index}`, {
        keys: [...match.keys, ...listUnitKeys(index)],
        standby: index % 2 === 1,
        bufferBytes: 1 << 26,
      });
      match.handle.addListener(
        ({ type }) =>
          isRunning &&
          ["rolled_back", "ended", "closed"].includes(type) &&
          reportViolation(`match ${index}: ${type}`),
      );
      matches.push(match);
      repeatTask(async () => {
        try {
          const applied = await match.handle.apply(
            moveUnits(index, match.appliedCount).add(match.keys[0], 1).add(match.keys[1], 1),
          );
          const appliedCount = (match.appliedCount += 1);
          applied.committed.then(
            () => {
              match.committedCount = Math.max(match.committedCount, appliedCount);
              addCount("apply committed");
            },
            () => addCount("apply rolled back"),
          );
        } catch (error) {
          addCount(`apply ${error.code}`);
        }
        await sleep(getOption("tick-ms", 100));
      });
    }),
  );

  const decodeInteger = ({ value }) =>
    value ? Number(Buffer.from(value, "base64").readBigUInt64LE()) : 0;
  const sealTimes = new Map();
  for (const node of [...ledgerNodes, ...ledgerNodes]) {
    const timeoutMs = tasks.length % 2 ? 300 : 7000;
    repeatTask(async () => {
      const match = matches[Math.floor(Math.random() * matches.length)];
      const [minHeight, minCount] = [confirmedHeight, match.committedCount];
      const { status, body } = await requestJson(
        `${node.http}/v1/records?key=total&key=${match.keys.join("&key=")}`,
        timeoutMs,
      );
      addCount(`read ${status}`);
      if (status === 200) {
        const [total, first, second] = body.records.map(decodeInteger);
        if (body.height < minHeight || first < minCount || first !== second)
          reportViolation(
            `${node.name} read ${first}/${second} at ${body.height}, expected ${minCount} at ${minHeight}`,
          );
        checkUnique(`total at ${body.height}`, total);
        confirmedHeight = Math.max(confirmedHeight, body.height);
      }
      await sleep(60);
    });
  }
  for (const node of ledgerNodes) {
    repeatTask(async () => {
      const status = await cluster.getStatus(node);
      if (status?.agreement === "agreed")
        checkUnique(`state hash at ${status.height}`, status.state_hash);
      if (
        !counts["fault diverge"] &&
        (status?.divergence_count > 0 || status?.agreement === "disputed")
      )
        reportViolation(JSON.stringify(status));
      await requestJson(`${node.http}/metrics`);
      if (Math.random() < 0.1) {
        for (const block of (await requestJson(`${node.http}/v1/blocks`)).body?.blocks ?? []) {
          checkUnique(`seal time at ${block.height}`, block.sealed_unix_ms);
          sealTimes.set(block.height, block.sealed_unix_ms);
        }
      }
      await sleep(300);
    });
  }
  (async () => {
    let lastHeight;
    for await (const block of clients[1].watch({ prefix: "total" })) {
      if (lastHeight && block.height !== lastHeight + 1)
        reportViolation(`the watch went from ${lastHeight} to ${block.height}`);
      if (block.records.keys.length > 0)
        checkUnique(`total at ${block.height}`, Number(block.records.getInteger("total")));
      lastHeight = block.height;
      addCount("watched block");
    }
  })().catch((error) => reportViolation(`the watch failed: ${error.message}`));

  const setDiskFault = (node, name, isActive) =>
    isActive
      ? fs.writeFileSync(`${node.faultDirectory}/${name}`, "")
      : fs.rmSync(`${node.faultDirectory}/${name}`, { force: true });
  const forgetSyncedLengths = (node) =>
    fs
      .readdirSync(node.faultDirectory)
      .filter((name) => name.startsWith("synced-"))
      .forEach((name) => setDiskFault(node, name, false));
  const dropUnsyncedBytes = (node) => {
    for (const name of fs.existsSync(node.data_dir) ? fs.readdirSync(node.data_dir) : []) {
      const [file, record] = [`${node.data_dir}/${name}`, `${node.faultDirectory}/synced-${name}`];
      const syncedBytes = fs.existsSync(record) && Number(fs.readFileSync(record, "utf8"));
      const unsyncedBytes = fs.statSync(file).size - syncedBytes;
      if (!syncedBytes || unsyncedBytes <= 0) continue;
      fs.truncateSync(file, syncedBytes + drawInteger(2) * drawInteger(unsyncedBytes));
      if (drawInteger(2)) fs.truncateSync(file, syncedBytes + unsyncedBytes);
      addCount("dropped log tail");
    }
  };
  const restartNodes = async (nodes, signal, changeDisk) => {
    await Promise.all(nodes.map((node) => cluster.stopNode(node, signal)));
    nodes.forEach((node) => changeDisk?.(node));
    await sleep(drawItem([0, 0, 300, 900, 2000]));
    nodes.forEach((node) => cluster.startNode(node));
  };
  const drawVictims = async (count) => {
    const leader = drawInteger(2) ? await cluster.findLeader(300) : undefined;
    return [...new Set([leader ?? drawItem(voters), ...drawSample(ledgerNodes, count)])].slice(
      0,
      count,
    );
  };
  let [peerRules, executorRules] = [[], []];
  const cutLinks = (links) => {
    peerRules = links.map(
      ([source, target]) => `meta skgid ${source.groupId} tcp dport ${target.peerPort} drop`,
    );
    setRules([...peerRules, ...executorRules]);
  };
  // An executor that is cut from two voters reaches a member of every quorum, and so stays healthy.
  if (process.argv.includes("--cut-executors") && !isControl) {
    repeatTask(async () => {
      const leader = await cluster.findLeader(300);
      executorRules = cluster.executors.map((executor) => {
        const targets = [...new Set([leader ?? drawItem(voters), ...drawSample(voters, 2)])].slice(
          0,
          2,
        );
        log(`cutting ${executor.name} from ${targets.map((node) => node.name)}`);
        const clientRule = process.argv.includes("--cut-clients")
          ? `ip saddr 127.0.0.9 tcp dport ${new URL(targets[0].http).port} drop\n`
          : "";
        return `${clientRule}meta skgid ${executor.groupId} th dport { ${targets.map((node) => node.clientPort)} } drop`;
      });
      setRules([...peerRules, ...executorRules]);
      await sleep(4000 + drawInteger(12000));
    });
  }
  const transferLeadership = () =>
    cluster.tryCommand(
      "admin",
      "transfer-leadership",
      "--to",
      drawItem(voters).name,
      "--timeout",
      "1s",
    );
  let replaceableNodes = [];
  const faults = {
    kill: async () => restartNodes(await drawVictims(1 + drawInteger(3)), "SIGKILL"),
    terminate: async () =>
      restartNodes(await drawVictims(1 + drawInteger(2)), "SIGTERM", (node) => {
        if (
          (drawInteger(2) && fs.existsSync(`${node.data_dir}.old`)) ||
          !fs.existsSync(node.data_dir)
        )
          return;
        fs.rmSync(`${node.data_dir}.old`, { recursive: true, force: true });
        fs.cpSync(node.data_dir, `${node.data_dir}.old`, { recursive: true });
      }),
    power: async () => {
      ledgerNodes.forEach((node) => setDiskFault(node, "slow", true));
      await sleep(400 + drawInteger(800));
      await restartNodes(await drawVictims(drawItem([3, 6, 6])), "SIGKILL", dropUnsyncedBytes);
      ledgerNodes.forEach((node) => setDiskFault(node, "slow", false));
    },
    disk: async () =>
      restartNodes(drawInteger(3) ? replaceableNodes : ledgerNodes, "SIGKILL", (node) => {
        if (!replaceableNodes.includes(node)) return dropUnsyncedBytes(node);
        forgetSyncedLengths(node);
        fs.rmSync(node.data_dir, { recursive: true, force: true });
        if (drawInteger(3) && fs.existsSync(`${node.data_dir}.old`))
          fs.cpSync(`${node.data_dir}.old`, node.data_dir, { recursive: true });
      }),
    corrupt: async () =>
      restartNodes(replaceableNodes, "SIGKILL", (node) => {
        const name = drawItem(
          (fs.existsSync(node.data_dir) ? fs.readdirSync(node.data_dir) : []).filter((name) =>
            /(\.log|^snapshot|sync-mark|published-digest)$/.test(name),
          ),
        );
        if (!name) return;
        const file = `${node.data_dir}/${name}`;
        const bytes = fs.readFileSync(file);
        forgetSyncedLengths(node);
        const offset = drawInteger(drawInteger(3) ? bytes.length : 80);
        drawItem([
          () => fs.rmSync(file),
          () => fs.truncateSync(file, offset),
          () =>
            fs.writeFileSync(
              file,
              bytes.fill(0, Math.min(offset, bytes.length), Math.min(offset + 4096, bytes.length)),
            ),
          () => {
            bytes[offset] ^= 1 << drawInteger(8);
            fs.writeFileSync(file, bytes);
          },
        ])();
      }),
    pause: async () => {
      const nodes = await drawVictims(1 + drawInteger(3));
      nodes.forEach((node) => node.child.kill("SIGSTOP"));
      await sleep(drawItem([600, 900, 1300, 2500, 6000]));
      nodes.forEach((node) => node.child.kill("SIGCONT"));
    },
    transfer: async () => {
      for (let count = drawInteger(12); count >= 0; count -= 1)
        await Promise.all([transferLeadership(), sleep(drawInteger(700))]);
    },
    error: async () => {
      const nodes = await drawVictims(1 + drawInteger(3));
      nodes.forEach((node) => {
        node.mayExit = true;
        setDiskFault(node, "error", true);
      });
      await sleep(1500);
      await restartNodes(nodes, "SIGKILL", (node) => {
        node.mayExit = false;
        setDiskFault(node, "error", false);
        dropUnsyncedBytes(node);
      });
    },
    full: async () => {
      const nodes = await drawVictims(drawItem([1, 2, 3, 6]));
      nodes.forEach((node) => {
        node.mayExit = true;
        runShell(`cat /dev/zero >${node.mountPoint}/ballast 2>/dev/null || true`);
      });
      await sleep(1500);
      await restartNodes(nodes, "SIGKILL");
      await sleep(1500);
      await restartNodes(nodes, "SIGKILL", (node) => {
        node.mayExit = false;
        fs.rmSync(`${node.mountPoint}/ballast`);
      });
    },
    diverge: async () => {
      if (drawInteger(2))
        await cluster.tryCommand(
          "admin",
          "transfer-leadership",
          "--to",
          replaceableNodes[0].name,
          "--timeout",
          "1s",
        );
      await sleep(drawInteger(1000));
      for (const node of drawSample(replaceableNodes, 1 + drawInteger(3)).filter((node) =>
        cluster.isRunning(node),
      )) {
        await cluster.spawnProcess(
          [
            "python3",
            new URL("../support/change-memory.py", import.meta.url).pathname,
            node.child.pid,
            marker.toString("hex"),
          ],
          `${cluster.directory}/logs/memory.log`,
        ).exited;
      }
    },
    unplug: async () => {
      const nodes = await drawVictims(drawItem([1, 2, 3, 4, 6, 6]));
      peerRules = nodes.flatMap((node) => [
        `meta skgid ${node.groupId} drop`,
        `th dport { ${node.peerPort}, ${node.clientPort} } drop`,
      ]);
      setRules([...peerRules, ...executorRules]);
      const durationMs = 500 + drawInteger(9000);
      log(`unplugging ${nodes.map((node) => node.name)} for ${durationMs} ms`);
      await Promise.all([
        sleep(durationMs),
        drawInteger(2) && restartNodes(nodes, "SIGKILL", dropUnsyncedBytes),
      ]);
      cutLinks([]);
    },
    flap: async () => {
      for (let count = 0; count < 4; count += 1) {
        cutLinks(
          ledgerNodes
            .flatMap((source) => voters.map((target) => [source, target]))
            .filter(() => drawFraction() < 0.3),
        );
        await sleep(drawInteger(1500));
      }
    },
    partition: async () => {
      const readiness = await Promise.all(voters.map((node) => cluster.isReady(node)));
      const [quorum, fraction] = [drawSample(voters, 3), drawItem([0.3, 0.5, 0.8])];
      const links = voters
        .flatMap((source) => voters.map((target) => [source, target]))
        .filter(
          ([source, target]) =>
            source !== target &&
            !(quorum.includes(source) && quorum.includes(target)) &&
            drawFraction() < fraction,
        );
      log(`cutting ${links.map(([source, target]) => `${source.name}>${target.name}`)}`);
      cutLinks(links);
      await sleep(500);
      const startHeight = confirmedHeight;
      if (
        !(await pollUntil(10000, () => confirmedHeight >= startHeight + 4)) &&
        readiness.every(Boolean)
      ) {
        reportViolation(
          `under 4 blocks in 10 s with cuts ${links.map(([source, target]) => `${source.name}>${target.name}`)}: ${await cluster.describeNodes()}`,
        );
      }
    },
    lag: async () => {
      const nodes = await drawVictims(2);
      cutLinks(
        nodes.flatMap((node) =>
          ledgerNodes.flatMap((other) => [
            [node, other],
            [other, node],
          ]),
        ),
      );
      await sleep(20000);
      cutLinks([]);
      await sleep(drawInteger(1500));
    },
  };
  const faultNames = getOption("faults", Object.keys(faults).join()).split(",");
  const deadline = performance.now() + getOption("duration-s", 120) * 1000;
  while (performance.now() < deadline && violations.length === 0) {
    replaceableNodes = [...drawSample(voters, 2), ...cluster.replicas];
    for (let count = isControl ? 0 : 1 + drawInteger(4); count > 0; count -= 1) {
      const name = drawItem(faultNames);
      log(name, "at height", confirmedHeight);
      addCount(`fault ${name}`);
      await faults[name]();
      await sleep(drawItem([100, 300, 1000, 1500]));
    }
    cutLinks([]);
    if (
      !(await pollUntil(20000, async () =>
        (await Promise.all(ledgerNodes.map((node) => cluster.isReady(node)))).every(Boolean),
      ))
    ) {
      reportViolation(
        `not every node is ready 20 s after the faults: ${await cluster.describeNodes()}`,
      );
    }
    await sleep(1000);
  }
  isRunning = false;
  await Promise.race([Promise.all(tasks), sleep(35000)]);
  await sleep(2000);
  for (let start = 0; start < writes.length; start += 1000) {
    const page = writes.slice(start, start + 1000);
    const records = await clients[1].read(page.map(({ key }) => key));
    for (const { key, outcome, version } of page) {
      const value = Number(records.getInteger(key));
      const isValid =
        outcome === "committed"
          ? value === 1 && records.getVersion(key) === version
          : value <= Number(outcome === "outcome_unknown");
      if (!isValid)
        reportViolation(
          `${key} was ${outcome} as ${version}, and is ${value} as ${records.getVersion(key)}`,
        );
    }
  }
  for (const [height, time] of sealTimes) {
    if (!hasClockJumps && time - sealTimes.get(height - 1) < 399)
      reportViolation(
        `block ${height} was sealed ${time - sealTimes.get(height - 1)} ms after its parent`,
      );
  }
  const totals = await clients[1].read(["total", "canary"]);
  if (totals.getInteger("total") !== totals.getInteger("canary"))
    reportViolation("the chain has adopted a divergent value of `canary`");
  log(JSON.stringify(counts));
  return {
    hasPassed: violations.length === 0,
    message: `${violations.length} violations up to height ${confirmedHeight}`,
  };
});
