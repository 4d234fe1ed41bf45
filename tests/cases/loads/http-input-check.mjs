// Checks paging and encodings of unusual keys, resumed
// streams, and malformed HTTP and WebSocket input on every listener.
import { randomBytes } from "node:crypto";
import { connect } from "node:net";
import { Transaction, createVerdict, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { HELLO_PREFIX } from "../support/wire.mjs";

const sendBytes = (url, bytes, timeoutMs = 1500) =>
  new Promise((resolve) => {
    const { hostname, port } = new URL(url.includes("//") ? url : `http://${url}`);
    const socket = connect(Number(port), hostname, () => socket.write(bytes));
    let input = "";
    socket
      .on("data", (chunk) => (input += chunk.toString("latin1")))
      .on("error", () => {})
      .on("close", () => resolve(input));
    setTimeout(() => socket.destroy(), timeoutMs);
  });

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ replicaCount: 1 });
  const violations = [];
  let checkCount = 0;
  const expectEqual = (description, actual, expected) => {
    checkCount++;
    if (JSON.stringify(actual) !== JSON.stringify(expected))
      violations.push(
        `${description}: expected ${JSON.stringify(expected).slice(0, 99)}, got ${JSON.stringify(actual)?.slice(0, 99)}`,
      );
  };
  const owner = await cluster.connect();
  const parts = [
    "\0",
    "\n",
    "\r\ndata: x",
    " ",
    "+",
    "%",
    "%00",
    "&chain_id=1",
    "=",
    "#",
    "?",
    '"',
    "\\",
    "<b>",
    "é",
    "\u2028",
    "\ufeff",
    "\uffff",
    "\u{10ffff}",
    "/../",
    "__proto__",
  ];
  const keys = [
    ...new Set(parts.flatMap((first) => ["", ...parts].map((second) => first + second))),
  ].sort((left, right) => Buffer.compare(Buffer.from(left), Buffer.from(right)));
  const watched = [];
  await cluster.openEventStream("/v1/records/watch", undefined, (_, block) =>
    watched.push(...block.records.map(({ key }) => key)),
  );
  await owner.write(
    keys.reduce((transaction, key) => transaction.put(key, key), new Transaction()),
  );
  for (const [nodeIndex, limit] of [1, 7, 100, keys.length - 1, keys.length, 1000].entries()) {
    const listed = [];
    for (
      let page = { has_more: true };
      page.has_more;
      listed.push(...page.records.map(({ key }) => key))
    ) {
      page = await cluster.getJson(
        `/v1/records/list?limit=${limit}&chain_id=${cluster.profile.chainId}${listed.length ? `&after=${encodeURIComponent(listed.at(-1))}` : ""}`,
        undefined,
        nodeIndex,
      );
    }
    expectEqual(`pages of ${limit}`, listed, keys);
  }
  for (const key of keys) {
    const { records } = await cluster.getJson(`/v1/records?key=${encodeURIComponent(key)}`);
    expectEqual(
      "a read",
      [records[0].key, records[0].value],
      [key, Buffer.from(key).toString("base64")],
    );
    const page = await cluster.getJson(`/v1/records/list?prefix=${encodeURIComponent(key)}`);
    expectEqual(
      "a listing by prefix",
      page.records.map((record) => record.key),
      keys.filter((other) => other.startsWith(key)),
    );
  }
  expectEqual("the watch", watched, keys);
  const records = await owner.read(keys);
  expectEqual(
    "the SDK's read",
    keys.filter((key) => records.getText(key) !== key),
    [],
  );

  for (const name of parts)
    await owner
      .delegate(name, { keys: [`match/${name}`] })
      .then((match) => void match.finish(new Transaction(), name));
  await sleep(2000);
  const outcomes = [];
  for (
    let page = { next_cursor: 0, outcomes: [0] };
    page.outcomes.length;
    outcomes.push(...page.outcomes)
  )
    page = await cluster.getJson(`/v1/outcomes?limit=3&after=${page.next_cursor}`);
  expectEqual("the outcomes", outcomes.map(({ name }) => name).sort(), [...parts].sort());
  const request = (line, headers = "", body = "") =>
    `${line} HTTP/1.1\r\nhost: a\r\nconnection: close\r\n${headers}\r\n${body}`;
  for (const url of cluster.profile.ledgerUrls) {
    const stream = await sendBytes(
      url,
      request("GET /v1/outcomes/watch?after=0", "last-event-id: 18\r\n"),
      700,
    );
    expectEqual(
      "a resumed outcome stream",
      [...stream.matchAll(/event: outcome\nid: (\d+)/g)].map((match) => +match[1]),
      [19, 20, 21],
    );
  }

  const post = (path, body, type = "application/json") =>
    request(`POST ${path}`, `content-type: ${type}\r\ncontent-length: ${body.length}\r\n`, body);
  const maxInteger = "18446744073709551615";
  const cases = [
    ...[
      "records",
      "records?key=",
      "records?key=%ff",
      "records?key=a&x=1",
      `records?key=${"a".repeat(257)}`,
      `records?${"key=a&".repeat(1025)}`,
      "records/list?limit=0",
      "records/list?limit=1001",
      "records/list?limit=1&limit=2",
      "delegations",
      "delegations/-1",
      "delegations/1/watch?after=x",
      "outcomes?owner=4294967296",
      "transactions/00",
      "principals?key=0",
      "blocks/x",
      "status?chain_id=1",
      `records/watch?prefix=${"a".repeat(257)}`,
      "leases?x=1",
      "quotas?x=1",
    ].map((path) => [request(`GET /v1/${path}`), 400]),
    ...[
      `delegations/${maxInteger}`,
      `delegations/${maxInteger}/watch`,
      "delegations/0/checkpoint",
      `blocks/${maxInteger}`,
      "blocks/0",
      "named-delegation?owner=9&name=",
    ].map((path) => [request(`GET /v1/${path}`), 404]),
    ...[
      `records/watch?after=${maxInteger}`,
      `outcomes/watch?after=${maxInteger}`,
      `outcomes?after=${maxInteger}`,
      `records?key=a&min_height=${maxInteger}`,
      "status?chain_id=0000000000000000",
    ].map((path) => [request(`GET /v1/${path}`), 409]),
    [request(`GET /v1/records?key=${"a".repeat(70_000)}`), 414],
    [request("GET /healthz", `a: ${"b".repeat(200_000)}\r\n`), 431],
    [post("/v1/records/read", '{"keys":["a"]}', "text/plain"), 400],
    [post("/v1/records/read", "[".repeat(1e6)), 400],
    [post("/v1/records/read", '{"keys":["\\ud800"]}'), 400],
    [post("/v1/transactions", '{"raw":""}'), 403],
    [post("/v1/transactions", `{"raw":"${Buffer.alloc(64).toString("base64")}"}`), 403],
    [post("/v1/transactions", '{"raw":"*"}'), 400],
    [request("POST /v1/transactions", "content-length: 99999999999\r\n"), 400],
  ];
  for (const [bytes, status] of cases)
    expectEqual(
      bytes.slice(0, 50).split(" HTTP")[0],
      Number((await sendBytes(cluster.profile.ledgerUrls[1], bytes)).slice(9, 12)),
      status,
    );

  const upgrade =
    "GET /v1/socket HTTP/1.1\r\nhost: a\r\nconnection: upgrade\r\nupgrade: websocket\r\nsec-websocket-version: 13\r\nsec-websocket-key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n";
  const toFrame = (first, payload) =>
    Buffer.concat([Buffer.from([first, 128 | payload.length, 0, 0, 0, 0]), payload]);
  const hello = Buffer.concat([
    HELLO_PREFIX,
    Buffer.from(cluster.profile.chainId, "hex"),
    Buffer.alloc(16),
  ]);
  const choose = (...items) => items[Math.floor(Math.random() * items.length)];
  const drawFrame = () =>
    choose(
      toFrame(
        choose(0, 2, 0x80, 0x81, 0x82, 0x82, 0x88, 0x89, 0x8a, randomBytes(1)[0]),
        randomBytes(choose(0, 1, 5, 125)).map((byte) => byte & choose(15, 255)),
      ),
      Buffer.concat([
        Buffer.from([choose(0x82, 0x89), 255]),
        Buffer.alloc(12, choose(0, 127, 255)),
      ]),
      randomBytes(9),
    );
  const listeners = cluster.nodes.flatMap(({ http, address }) => [http, address]);
  for (let round = 0; round < 300; round++) {
    const start = choose(
      Buffer.concat([Buffer.from(upgrade), toFrame(0x82, hello)]),
      Buffer.from(upgrade.slice(0, Math.random() * 300)),
    );
    await Promise.all(
      listeners.map((url) =>
        sendBytes(url, Buffer.concat([start, drawFrame(), drawFrame(), drawFrame()]), 30),
      ),
    );
  }
  await owner.write(new Transaction().put("last", "1"));
  expectEqual("the exited nodes", cluster.listExitedNodes(), []);
  console.log(`${checkCount} checks, and ${300 * listeners.length} malformed connections`);
  return createVerdict(violations, "every answer was as documented, and no node exited");
});
