// Load and checker. The principal "other" (write:x/) sends random, extreme and mutated requests to every
// interface, while "arena" (write:arena/) plays private matches. Options: --seconds N, --faults, --quota.
// Checks: no node exits or logs an error, no response to "other" has a private value or key, and the
// arena's records and matches are intact. --self-test scans with an administrator's token, and must fail.
import { randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { Signer } from "../support/signing.mjs";
import { Transaction, createVerdict, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import {
  Connection,
  encode,
  encodeApply,
  encodeBytes,
  encodeList,
  encodePreamble,
} from "../support/wire.mjs";

const hasOption = (name) => process.argv.includes(name);
const durationMs =
  1000 *
  (hasOption("--seconds") ? Number(process.argv[process.argv.indexOf("--seconds") + 1]) : 60);
const drawInteger = (bound) => Math.floor(Math.random() * bound);
const choose = (...items) => items[drawInteger(items.length)];
const isDrawn = (probability) => Math.random() < probability;
const drawList = (maxLength, drawItem) =>
  Array.from({ length: drawInteger(maxLength + 1) }, drawItem);
const drawSet = (maxLength, drawItem) => [...new Set(drawList(maxLength, drawItem))];
const drawOption = (probability, drawItem) => (isDrawn(probability) ? [1, drawItem()] : [0]);
const toByte = (number) => Buffer.from([number]);
const drawExtreme = (bits) =>
  choose(
    0n,
    1n,
    2n ** BigInt(bits) - 1n,
    2n ** BigInt(bits) - 2n,
    2n ** BigInt(bits - 1),
    2n ** BigInt(drawInteger(bits)),
  );
const drawNumber = (usual, bits, probability = 0.05) =>
  isDrawn(probability) ? drawExtreme(bits) : usual;
function mutate(bytes, probability) {
  if (!isDrawn(probability) || !bytes.length) return bytes;
  const position = drawInteger(bytes.length);
  const middle = choose(
    randomBytes(1),
    encode(drawExtreme(64)),
    Buffer.alloc(0),
    toByte(drawInteger(24)),
  );
  return Buffer.concat([bytes.subarray(0, position), middle, bytes.subarray(position + 1)]);
}

await runCase({ timeoutMs: durationMs + 120_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 3 });
  const violations = new Set();
  const counts = {};
  const count = (name) => (counts[name] = (counts[name] ?? 0) + 1);
  const arena = await cluster.createPrincipal("arena", "write:arena/");
  const other = await cluster.createPrincipal("other", "write:x/");
  const arenaId = await arena.getOwnerId();
  const signer = new Signer(readFileSync(join(cluster.directory, "keys/other.key"), "utf8"));
  const programHash = Buffer.from(
    await other.deployProgram(readFileSync("examples/assemblyscript/tally.wasm")),
    "hex",
  );
  const scanToken = await cluster.runCommand(
    hasOption("--self-test") ? "admin" : "other",
    "reader-token",
  );
  if (hasOption("--quota")) await cluster.runCommand("admin", "quota", "other", "3MiB");
  const { chainId } = cluster.profile;
  const chainBytes = Buffer.from(chainId, "hex");
  let [height, isRunning, ownDelegations, arenaDelegations] = [
    await arena.getHeight(),
    true,
    [],
    [],
  ];
  const tasks = [];
  const repeat = (pauseMs, runStep) =>
    tasks.push(
      (async () => {
        for (; isRunning; await sleep(pauseMs))
          await runStep().catch((error) => count(`step error: ${error.code ?? error.message}`));
      })(),
    );
  const scanBytes = (source, bytes) =>
    bytes.includes("SECRET") && violations.add(`${source} showed a private value or key`);

  await arena.write(new Transaction().add("arena/wallet", 1000).put("arena/item", "sword"));
  const matches = await Promise.all(
    [0, 1, 2].map((index) =>
      arena.delegate(`match-${index}`, {
        keys: [`arena/${index}/hand/a`, `arena/${index}/pool`],
        prefixes: [`arena/${index}/hand/`],
        privatePrefixes: [`arena/${index}/hand/`, "arena/late/"],
        fees: [{ source: "arena/wallet", target: `arena/${index}/pool`, amount: 10 }],
        standby: index === 1,
        reassign: index === 2,
        autoResume: true,
      }),
    ),
  );
  matches.forEach((match, index) => {
    let tick = 0;
    repeat(100, async () => {
      match.acknowledgeRollback();
      const secret = `${"-".repeat(++tick % 37)}SECRET${tick}`;
      const transaction = new Transaction()
        .put(`arena/${index}/hand/a`, secret)
        .put(`arena/${index}/hand/SECRET${tick % 50}`, secret);
      await match.apply(transaction.delete(`arena/${index}/hand/SECRET${(tick + 25) % 50}`));
      count("arena transactions");
      if (tick % 40 === 10)
        await match.addKeys([`arena/late/${index}`], {
          transaction: new Transaction().put(`arena/late/${index}`, secret),
        });
      if (tick % 40 === 30)
        await match.apply(
          new Transaction().put(`arena/late/${index}`, "public").release(`arena/late/${index}`),
        );
    });
  });
  repeat(300, async () => {
    [height, ownDelegations, arenaDelegations] = await Promise.all([
      other.getHeight(),
      other.listDelegations(),
      arena.listDelegations(),
    ]);
  });

  const drawZone = () => `x/${drawInteger(40)}/`;
  const drawKey = (zone) =>
    isDrawn(0.02)
      ? choose(
          "arena/wallet",
          "arena/item",
          "arena/0/pool",
          "arena/1/hand/a",
          "arena/2/hand/b",
          "arena/late/0",
          "x/",
          "x/\0",
          "x/\u{10ffff}",
          "x/".padEnd(129, "é"),
        )
      : `${isDrawn(0.05) ? drawZone() : zone}${choose("a/", "b/", "b/t/", "é", "k", "k")}${drawInteger(4)}`;
  const drawPrefix = (zone) =>
    isDrawn(0.02)
      ? choose("x/", "arena/", "x/1", "arena/0/hand/")
      : zone + choose("a/", "b/", "b/", "b/t/", "é", "");
  const drawInfo = () =>
    isDrawn(0.1)
      ? choose(...arenaDelegations)
      : choose(...ownDelegations.filter((info) => !info.end || isDrawn(0.3)));
  const drawDelegation = () =>
    drawNumber(isDrawn(0.2) ? drawInteger(500) : (drawInfo()?.assignment.number ?? 1), 64);
  const getZone = (info) => /^x\/\d+\//.exec(info?.name)?.[0] ?? drawZone();
  const drawValue = () =>
    encodeBytes(
      Buffer.alloc(
        isDrawn(0.01) ? choose(65536, 65537, 60000) : choose(0, 3, 8, 8, 8, 16, 130),
        choose(0, 1, 1, 255),
      ),
    );
  const drawCredit = (drawId, zone) => [8, drawId(), drawNumber(drawInteger(3), 64), drawKey(zone)];
  const drawOperations = (drawId, zone, hasCredits) => {
    const drawOffset = () => drawNumber(choose(0, 0, 0, 0, 0, 0, 4, 8), 32, 0.02);
    return encode(
      drawList(4, () =>
        choose(
          () => [0, drawId(), drawOffset(), encodeBytes(randomBytes(drawInteger(5)))],
          () => [1, drawId(), drawValue()],
          () => [1, drawId(), drawValue()],
          () => [2, drawId()],
          () => [3, drawId(), drawOffset(), drawNumber(choose(0, 1, 20, 200), 64)],
          () => [3, drawId(), 0, 100],
          () => [4, drawId(), drawOffset(), drawId(), drawOffset(), drawNumber(drawInteger(3), 64)],
          () =>
            choose(
              [5, drawId(), drawValue()],
              [6, drawId(), drawInteger(2), drawExtreme(64), drawExtreme(32)],
              [7, drawId()],
            ),
          () => (hasCredits ? drawCredit(drawId, zone) : []),
        )(),
      ),
    );
  };
  const drawPlacement = () => [
    drawOption(0.1, () => choose("executor-1", "executor-2", "none")),
    +isDrawn(0.02),
    encodeList(drawList(1, () => drawNumber(drawInteger(4), 64))),
    drawOption(0.01, () => "eu"),
    drawInteger(2),
  ];
  const drawLockFields = (zone, keys) => {
    const unlocked = drawSet(2, () => drawKey(zone)).filter((key) => !keys.includes(key));
    const drawId = () => drawNumber(drawInteger(keys.length + unlocked.length), 16, 0.01);
    return [
      encodeList(unlocked),
      encodeBytes(drawOperations(drawId, zone, true)),
      encodeBytes(encode(isDrawn(0.4) ? drawList(2, () => drawCredit(drawId, zone)) : [])),
    ];
  };
  const drawDelegate = () => {
    const zone = drawZone();
    const [keys, prefixes] = [
      drawSet(6, () => drawKey(zone)),
      drawSet(isDrawn(0.2) ? 2 : 1, () => drawPrefix(zone)),
    ];
    const temporary = prefixes
      .filter(() => isDrawn(0.5))
      .map((prefix) => prefix + choose("", "t/"));
    return [
      `${zone}${drawInteger(500)}`,
      encodeList(keys),
      encodeList(prefixes),
      encodeList(temporary),
      encodeList(
        temporary
          .filter(() => isDrawn(0.6))
          .map((prefix) => [prefix + choose("", "1"), drawKey(choose(zone, drawZone()))]),
      ),
      encodeList(drawList(2, () => drawPrefix(zone))),
      drawLockFields(zone, keys),
      drawPlacement(),
      drawNumber(choose(1, 5, 20, 40, 40), 64),
      drawNumber(choose(0, 400, 1000, 5000), 32, 0.2),
      toByte(choose(1, 1, 8, 1 + drawInteger(9))),
      drawInteger(2),
      drawInteger(2),
      drawOption(0.5, () => drawExtreme(32)),
      drawOption(0.15, () => [
        programHash,
        drawOption(0.7, () => choose(1e7, 1e8, 4294967295000000n, drawExtreme(64))),
        drawOption(0.5, () => drawExtreme(64)),
        choose(1, 1000, 1e6, 1e7),
      ]),
    ];
  };
  const drawNumbers = () => encodeList(drawSet(2, drawDelegation));
  const drawLease = () => drawNumber(1 + drawInteger(4), 64);
  const drawAddKeys = () => {
    const info = drawInfo();
    const keys = drawSet(2, () => drawKey(getZone(info)));
    return [
      2,
      info?.assignment.number ?? 1,
      encodeList(keys),
      drawLockFields(getZone(info), keys),
      choose("", "", "id"),
    ];
  };
  const drawWrite = (zone = drawZone(), keys = drawSet(3, () => drawKey(zone))) => [
    0,
    encodeList(keys),
    encodeBytes(drawOperations(() => drawNumber(drawInteger(keys.length), 16, 0.01), zone, true)),
  ];
  const drawControl = () =>
    choose(
      [
        3,
        encodeList(
          drawSet(2, drawDelegation).map((number) => [
            number,
            drawNumber(height + drawInteger(40), 64, 0.3),
          ]),
        ),
      ],
      [4, drawNumbers()],
      isDrawn(0.03) ? [5, drawLease()] : [9, drawNumbers()],
      isDrawn(0.1) ? [6, 1, drawLease()] : [6, 0, drawNumbers()],
      [
        8,
        drawNumbers(),
        drawPlacement(),
        drawOption(0.1, () => programHash),
        drawOption(0.1, () => drawExtreme(32)),
      ],
      [8, drawNumbers(), drawPlacement(), 0, 0],
      [10, drawDelegation(), drawExtreme(64)],
      [18, `retired/${drawInteger(9)}`],
      choose(
        [7, drawLease(), drawInteger(5), height, 0],
        [11, "executor-1", "127.0.0.1:1", 9, 9, 1, 1, 0, toByte(0)],
        [12, drawLease(), height, 1, 0, 0, toByte(0), 0],
        [13, 0, drawLease()],
        [14, "other", 1, 2, 0],
        [15, "executor-1", 1],
        [16, 0, 0],
        [17, drawLease(), 0, "model"],
        [19, drawLease(), 1, 1, 1, 1],
        [20, "\0asm"],
        [21, randomBytes(32)],
      ),
    );
  const drawTransaction = () => {
    const body = choose(
      drawWrite,
      drawAddKeys,
      drawAddKeys,
      () => [1, drawDelegate()],
      () => [22, encodeList(drawList(3, drawDelegate))],
      () => (isDrawn(0.3) ? drawControl() : drawWrite()),
    )();
    return signer.signMessage(
      "transaction",
      encode(
        3,
        chainBytes,
        signer.publicKey,
        drawNumber(height + 50, 64, 0.01),
        drawInteger(1e12),
        mutate(encode(body), 0.05),
      ),
    );
  };
  const drawKeySet = (zone) => [
    encodeList(drawList(5, () => drawKey(zone))),
    encodeList(drawList(2, () => choose(drawPrefix(zone), ""))),
  ];
  const drawScope = (zone) => [
    encodeList(
      drawList(12, () => [
        drawKeySet(zone),
        choose(
          [0, drawNumber(0, 32), drawNumber(99, 32)],
          1,
          2,
          [3, 0],
          [4, 0],
          [5, 0, drawKeySet(zone), 0],
          6,
          7,
        ),
      ]),
    ),
    drawOption(0.7, () => drawKeySet(zone)),
    drawInteger(2),
    drawInteger(2),
    drawNumber(16384, 32),
    drawNumber(250, 32),
    drawNumber(1e6, 32),
  ];
  const signToken = (access) =>
    signer.signMessage(
      "token",
      encode(3, chainBytes, signer.publicKey, drawNumber(height + choose(2, 100), 64), access),
    );
  const drawToken = ({ assignment, name }, slot) =>
    signToken(
      choose(
        [0, assignment.lease],
        [1, assignment.origin, toByte(slot), drawScope(getZone({ name }))],
        isDrawn(0.2) ? choose([2, assignment.origin], 3) : [0, assignment.lease],
      ),
    );
  const drawQuery = () =>
    choose(
      [0, encodeList(drawList(30, () => drawKey(drawZone())))],
      [
        1,
        choose("", "arena/", "x/"),
        drawOption(0.3, () => drawKey(drawZone())),
        drawNumber(50, 32, 0.3),
      ],
      [2, drawNumbers(), drawInteger(2)],
      [3, drawNumber(drawInteger(6), 32), "match-1"],
      [4, drawNumber(drawInteger(6), 32), drawOption(0.5, drawDelegation), drawNumber(5, 32, 0.3)],
      [5, drawDelegation()],
      [
        6,
        drawOption(0.5, () => drawExtreme(32)),
        drawOption(0.5, () => drawExtreme(64)),
        drawNumber(5, 32),
      ],
      [7, drawOption(0.5, drawNumbers)],
      [8, randomBytes(32)],
      [9, drawOption(0.5, () => randomBytes(32))],
      10,
      [11, drawDelegation()],
      12,
      [13, drawLease()],
      14,
      [15, drawExtreme(32)],
      [16, drawNumber(4, 32), programHash, randomBytes(1)],
      [17, drawDelegation(), drawExtreme(32)],
    );
  const drawLedgerRequest = (id = drawNumber(drawInteger(1e9), 64)) =>
    choose(
      [
        12,
        encodeBytes(drawInfo() ? drawToken(choose(...arenaDelegations), 1) : signToken(3)),
        1,
        id,
        choose(0, [1, drawNumber(height, 64, 0.3)]),
        drawQuery(),
      ],
      [1, id, choose(0, [1, drawNumber(height, 64, 0.3)]), drawQuery()],
      [
        2,
        id,
        choose([0, choose("arena/", "x/1", "x/é")], [1, drawDelegation()]),
        drawOption(0.7, () => drawNumber(Math.max(0, height - drawInteger(5)), 64, 0.3)),
      ],
      choose(
        [3, id],
        [4, id],
        [5, id, drawLease(), drawNumber(height, 64, 0.5), encodeBytes(randomBytes(choose(0, 64)))],
        [9, id, drawValue()],
        [10, id, 0, 1, drawDelegation(), 0, 0, 999],
        [7, id, encodeBytes(drawTransaction()), 1],
      ),
    );

  const ledgers = cluster.nodes.filter((node) => node.role === "ledger");
  for (let worker = 0; worker < 2; worker++) {
    repeat(0, async () => {
      const connection = await Connection.open(choose(...ledgers).address, chainId);
      for (let index = 0; index < 100; index++, count("ledger transactions"), await sleep(2))
        connection.sendPayload(encode(11, index, encodeBytes(drawTransaction())));
      await sleep(500);
      for (let index = 0; index < 40; index++, count("ledger requests"))
        connection.sendPayload(mutate(encode(drawLedgerRequest()), index > 30 ? 0.1 : 0));
      await sleep(200);
      scanBytes("the ledger's client port", connection.takeInput());
      connection.socket.destroy();
    });
  }
  for (let worker = 0; worker < 8; worker++) {
    repeat(10, async () => {
      const info = drawInfo();
      if (!info) return;
      const [{ number, origin, lease, startHeight }, zone] = [info.assignment, getZone(info)];
      const details = await cluster.getJson(`/v1/delegations/${number}`, scanToken);
      const address = (await other.listLeases()).find(({ id }) => id === lease)?.address;
      if (!address) return;
      const [writer, subscriber] = await Promise.all(
        [0, 1].map(() => Connection.open(address, chainId)),
      );
      const drawOpen = (channel, isWriter, slot = choose(0, 1, 2, 63, drawInteger(80))) =>
        encode(
          choose(2, 2, 7),
          channel,
          number,
          origin,
          lease,
          drawNumber(startHeight, 64),
          encodeBytes(drawToken(info, slot)),
          isWriter
            ? [
                1,
                toByte(slot),
                drawNumber(drawInteger(1e9), 64, 0.2),
                drawNumber(1, 32, 0.2),
                drawOption(0.15, () => [drawNumber(number - drawInteger(2), 64), drawExtreme(32)]),
              ]
            : 0,
          +!isWriter,
          +isDrawn(0.05),
        );
      for (let channel = 0; channel < 3; channel++)
        subscriber.sendPayload(drawOpen(channel, false));
      writer.sendPayload(drawOpen(0, true));
      await sleep(15);
      let next = 1;
      for (let step = 0; step < 40 && !writer.isClosed; step++, await sleep(5)) {
        for (const payload of writer.payloads.splice(0)) {
          scanBytes("an executor", payload);
          // Only the first message of a payload is decoded, and only for numbers below 128.
          if (payload[0] === 0) [next] = [payload[2] + 1, count("executor transactions applied")];
          if (payload[0] === 2 && payload[3] === 20) next = payload[4];
          if (payload[0] === 5 && info.owner === arenaId)
            violations.add("a token of another principal opened an arena match");
        }
        const names = drawList(4, () =>
          isDrawn(0.02)
            ? drawKey(zone)
            : (choose(
                ...(details.keys ?? []),
                ...(details.prefixes ?? []).map(
                  (prefix) => prefix + choose("", "t/") + drawInteger(4),
                ),
              ) ?? "x/"),
        );
        const drawId = () =>
          drawNumber(
            names.length && isDrawn(0.7) ? 1024 + drawInteger(names.length) : drawInteger(2),
            16,
            0.01,
          );
        const isFinish = isDrawn(0.01);
        const preamble =
          names.length || isDrawn(0.1)
            ? encodePreamble(names, isDrawn(0.1) ? drawList(2, drawId) : [])
            : [];
        const operations = mutate(
          isDrawn(0.05)
            ? encode(0x7e, randomBytes(drawInteger(9)))
            : encode(preamble, drawOperations(drawId, zone, isFinish)),
          0.02,
        );
        const drawControlRequest = () =>
          choose(
            [3, 0],
            [4, 0],
            [choose(5, 6), 0, drawOpen(0, true)],
            [8, 0, drawExtreme(32)],
            9,
            [11, drawLease()],
            isDrawn(0.1) ? [10, drawLease(), drawExtreme(64), encodeBytes(randomBytes(64))] : 9,
          );
        const request = isDrawn(0.1)
          ? encode(drawControlRequest())
          : isFinish
            ? encode(1, 0, next, encodeBytes(operations), drawValue())
            : encodeApply(0, next, operations);
        writer.sendPayload(mutate(request, 0.005));
        count("executor requests");
      }
      scanBytes("an executor", subscriber.takeInput());
      for (const connection of [writer, subscriber]) connection.socket.destroy();
    });
  }

  const scanJson = (source, text) => {
    scanBytes(source, text);
    for (const [, field] of text.matchAll(/"([A-Za-z0-9+/=]{8,})"/g))
      scanBytes(source, Buffer.from(field, "base64"));
  };
  for (const path of [
    "/v1/records/watch?prefix=arena/",
    "/v1/delegations/2/watch",
    "/v1/outcomes/watch",
  ]) {
    for (const token of [undefined, scanToken])
      await cluster.openEventStream(path, token, (_, data) => scanJson(path, JSON.stringify(data)));
  }
  const playerToken = matches[0].issueToken(1, { readable: ["arena/0/pool"] });
  repeat(5, async () => {
    const number = isDrawn(0.7)
      ? choose(1, 2, 3, ...arenaDelegations.map((info) => info.assignment.number))
      : drawDelegation();
    const path = choose(
      `/v1/blocks/${drawNumber(height - drawInteger(3), 64)}`,
      `/v1/blocks/${height}`,
      "/v1/blocks",
      `/v1/delegations/${number}`,
      `/v1/delegations/${number}/checkpoint`,
      `/v1/records/list?prefix=arena/&limit=${drawNumber(1000, 33)}`,
      `/v1/records?key=arena/${drawInteger(3)}/hand/a&key=arena/late/${drawInteger(3)}${"&key=a".repeat(choose(0, 70))}`,
      `/v1/delegations?owner=${drawNumber(3, 32)}&after=${drawNumber(0, 64, 0.3)}`,
      `/v1/named-delegation?owner=3&name=match-${drawInteger(3)}`,
      `/v1/outcomes?after=${drawNumber(0, 64, 0.5)}&owner=${drawNumber(3, 32)}`,
      `/v1/${choose("groups", "leases", "quotas", "programs", "principals")}?min_height=${drawNumber(0, 64, 0.3)}`,
    );
    const token = choose(undefined, scanToken, playerToken);
    const response = await fetch(choose(...cluster.profile.ledgerUrls) + path, {
      headers: token ? { authorization: `Bearer ${token}` } : {},
    });
    scanJson(path.replace(/\d+|\?.*/g, "_"), await response.text());
    count(`HTTP ${response.status}`);
    if (response.status === 500) violations.add(`${path} answered 500`);
  });

  // An administrator's watch withholds nothing, so its events must add up to each listing.
  const adminToken = await cluster.runCommand("admin", "reader-token");
  const listRecords = () => cluster.getJson("/v1/records/list?prefix=x/1&limit=1000", adminToken);
  const describeRecord = ({ value, version, delegation, held_credit: credit }) =>
    JSON.stringify([value, version, value === null || delegation, credit]);
  const firstListing = await listRecords();
  const [copy, pendingBlocks] = [
    new Map(firstListing.records.map((record) => [record.key, describeRecord(record)])),
    [],
  ];
  await cluster.openEventStream(
    `/v1/records/watch?prefix=x/1&after=${firstListing.height}`,
    adminToken,
    (_, block) => pendingBlocks.push(block),
  );
  repeat(0, async () => {
    const listing = await listRecords();
    for (
      let attempt = 0;
      attempt < 100 && !(pendingBlocks.at(-1)?.height > listing.height);
      attempt++
    )
      await sleep(50);
    while (pendingBlocks[0]?.height <= listing.height) {
      for (const record of pendingBlocks.shift().records)
        record.value === null && !record.held_credit
          ? copy.delete(record.key)
          : copy.set(record.key, describeRecord(record));
    }
    if (listing.has_more || !pendingBlocks.length) return;
    const expected = new Map(listing.records.map((record) => [record.key, describeRecord(record)]));
    for (const key of new Set([...expected.keys(), ...copy.keys()])) {
      if (expected.get(key) !== copy.get(key))
        violations.add(
          `the watch has ${copy.get(key)?.slice(-60)} for ${key}, and the listing ${expected.get(key)?.slice(-60)}`,
        );
    }
    count("watch comparisons");
    for (const { assignment, terms, end } of ownDelegations) {
      if (
        !end &&
        height > Math.max(terms.endHeight, assignment.startHeight) + 60 &&
        terms.endHeight >= assignment.startHeight
      )
        count("overdue delegations");
    }
  });

  if (hasOption("--faults")) {
    repeat(6000, async () => {
      const node = choose(...cluster.nodes.filter(({ role }) => role === "executor"));
      cluster.listExitedNodes().forEach(({ name }) => violations.add(`${name} exited`));
      const signal = choose("SIGTERM", "SIGKILL");
      process.kill(node.pid, signal);
      for (let attempt = 0; attempt < 400 && !cluster.listExitedNodes().includes(node); attempt++)
        await sleep(100);
      if (!cluster.listExitedNodes().includes(node))
        return violations.add(`${node.name} did not drain in 40 s`);
      cluster.startNode(node.name);
      count(signal);
    });
  }

  await sleep(durationMs);
  isRunning = false;
  await Promise.race([Promise.all(tasks), sleep(45_000)]);
  cluster.listExitedNodes().forEach(({ name }) => violations.add(`${name} exited`));
  for (const { name, log } of cluster.nodes) {
    const lines = readFileSync(log, "utf8")
      .split("\n")
      .filter((line) => /ERROR|panic|diverge/.test(line));
    if (lines.length) violations.add(`${name} logged ${lines.length} errors, first: ${lines[0]}`);
  }
  try {
    const records = await arena.read([
      "arena/wallet",
      "arena/0/pool",
      "arena/1/pool",
      "arena/2/pool",
      "arena/item",
    ]);
    const actual = `${records.keys.slice(0, 4).map((key) => records.getInteger(key))} ${records.getText("arena/item")}`;
    if (actual !== "970,10,10,10 sword") violations.add(`the arena's records are ${actual}`);
    for (const index of [0, 1, 2]) {
      const { assignment, end } = await arena.getDelegation(`match-${index}`);
      if (end || (assignment.number !== assignment.origin && !hasOption("--faults")))
        violations.add(`match-${index} ended: ${JSON.stringify(end)}`);
    }
    counts.outcomes = (await cluster.getJson("/v1/outcomes?owner=0")).next_cursor;
  } catch (error) {
    violations.add(`the final reads failed: ${error.message}`);
  }
  console.log(counts);
  return createVerdict([...violations], "no guard failed");
});
