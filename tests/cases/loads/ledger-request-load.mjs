// Bursts of `write`, `delegate` and `addKeys` under ledger faults and per-node delays and losses, with a checker.
// Some requests are funded only after their refusal, so a copy that takes effect later shows.
// Usage: ledger-request-load.mjs SECONDS LANE_COUNT
import { Transaction, loadProfile, runCase, settle, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const deadline = Date.now() + 1000 * Number(process.argv[2] ?? 60);
const LANE_COUNT = Number(process.argv[3] ?? 600);
const drawInteger = (limit) => Math.floor(Math.random() * limit);
const drawItem = (items) => items[drawInteger(items.length)];

await runCase(async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const profile = await loadProfile(cluster.profilePath);
  const voters = cluster.nodes.filter(({ role }) => role === "ledger");
  const links = new Map(
    voters.map(({ http }) => [new URL(http).port, { sockets: new Set(), holdUntil: 0 }]),
  );
  const createSocket = (url) => {
    const [socket, link] = [profile.createSocket(url), links.get(new URL(url).port)];
    if (!link) return socket;
    const [send, emit, close] = ["send", "emit", "close"].map((name) => socket[name].bind(socket));
    const terminate = socket.terminate.bind(socket);
    let [queue, hasLostResponse] = [Promise.resolve(), false];
    const enqueue = (action) =>
      (queue = queue
        .then(() => link.holdUntil > Date.now() && sleep(link.holdUntil - Date.now()))
        .then(action));
    socket.send = (bytes) => enqueue(() => send(bytes));
    socket.close = () => enqueue(() => close());
    socket.terminate = () => enqueue(() => sleep(200).then(() => terminate()));
    socket.emit = (name, ...rest) =>
      (name === "message" && (hasLostResponse ||= link.dropsResponses)) || emit(name, ...rest);
    link.sockets.add(terminate);
    socket.on("close", () => link.sockets.delete(terminate));
    return socket;
  };
  const servers = await Promise.all(
    [2000, 8000, 30_000].map((timeoutMs) => cluster.connect({ createSocket, timeoutMs })),
  );
  const [requests, counts, background] = [[], {}, []];
  const countEvent = (name) => (counts[name] = (counts[name] ?? 0) + 1);
  const runRequest = async (id) => {
    const [server, kind] = [
      drawItem(servers),
      drawItem(["write", "write", "write", "write", "delegate", "addKeys"]),
    ];
    const request = { id, kind, key: `effect/${id}` };
    const isUnfunded = drawInteger(4) === 0;
    const transaction = new Transaction()
      .add(request.key, 1)
      .add(`wallet/${id}`, isUnfunded ? -1 : 0);
    let handle;
    if (
      kind === "addKeys" &&
      !({ value: handle } = await settle(server.delegate(id, { keys: [`board/${id}`] }), 90_000))
        .value
    )
      return;
    const { value, error, isPending } = await settle(
      kind === "write"
        ? server.write(transaction)
        : kind === "delegate"
          ? server.delegate(id, { keys: [`board/${id}`], transaction })
          : handle.addKeys([`item/${id}`], { transaction }),
      120_000,
    );
    (handle ?? value)?.close?.();
    request.result = isPending ? "pending" : (error?.code ?? "ok");
    request.expected = request.result === "outcome_unknown" ? undefined : BigInt(!error);
    if (isUnfunded)
      background.push(client.write(new Transaction().add(`wallet/${id}`, 5)).catch(() => {}));
    // The receipt of a `delegate` may be that of a batch: see receipt-confirms-failed-delegate.mjs.
    if (error?.transactionId && kind !== "delegate")
      background.push(
        client.resolveTransaction(error).then(
          (receipt) => (request.expected = BigInt(receipt?.result.type === "ok")),
          () => countEvent("unresolved"),
        ),
      );
    requests.push(request);
  };
  const findLeader = async () => {
    const getStatus = ({ http }) =>
      fetch(`${http}/v1/status`, { signal: AbortSignal.timeout(300) }).then(
        (response) => response.json(),
        () => null,
      );
    return (
      voters[
        (await Promise.all(voters.map(getStatus))).findIndex((status) => status?.role === "leader")
      ] ?? drawItem(voters)
    );
  };
  const breakLink = async () => {
    const link = links.get(
      new URL((drawInteger(2) ? await findLeader() : drawItem(voters)).http).port,
    );
    const [kind, durationMs] = [drawInteger(3), drawItem([300, 1500, 4000, 7000])];
    if (kind === 0) link.holdUntil = Date.now() + durationMs;
    link.dropsResponses = kind === 1;
    if (kind === 2) link.sockets.forEach((terminate) => terminate());
    await sleep(durationMs);
    link.dropsResponses = false;
  };
  const breakNode = async () => {
    await sleep(2000 + drawInteger(4000));
    const { name } = drawInteger(3) ? await findLeader() : drawItem(voters);
    const isKilled = drawInteger(2) === 0;
    countEvent(isKilled ? "kill" : "pause");
    cluster.signalNode(name, isKilled ? "SIGKILL" : "SIGSTOP");
    await sleep(drawItem([500, 2000, 4000]));
    await (isKilled ? cluster.startNode(name) : cluster.signalNode(name, "SIGCONT"));
  };
  const runUntilDeadline = async (step) => {
    for (let index = 0; Date.now() < deadline; index++) await step(index);
  };
  await Promise.all([
    ...Array.from({ length: LANE_COUNT }, (_, lane) =>
      runUntilDeadline((index) => runRequest(`${lane}/${index}`)),
    ),
    ...[breakLink, breakLink, breakNode].map(runUntilDeadline),
  ]);
  await Promise.all(background);
  await sleep(12_000);
  let violationCount = 0;
  for (let start = 0; start < requests.length; start += 1000) {
    const page = requests.slice(start, start + 1000);
    const records = await client.read(page.map(({ key }) => key));
    for (const { key, kind, result, expected } of page) {
      const actual = records.getInteger(key);
      countEvent(`${kind} ${result}`);
      if (
        (actual > 1n || actual !== (expected ?? actual) || result === "pending") &&
        violationCount++ < 10
      )
        console.log(`${kind} ${key}: ${result}, expected ${expected}, got ${actual}`);
    }
  }
  console.log(JSON.stringify(counts));
  return {
    hasPassed: violationCount === 0,
    message: `${violationCount} violations in ${requests.length} requests`,
  };
});
