// P4, P5: the path from the executor to the voters stalls at each part that ends beyond offset 2,100 of its commit.
// The match of 12 kB must be revoked after 150 blocks and before 200, and a small one must keep committing.
// --control passes all parts, and expects no revoke.
import { once } from "node:events";
import net from "node:net";
import { getTime, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster, editToml } from "../support/cluster.mjs";
import { getLedgerHeight, startMatches } from "../support/bridge-matches.mjs";

const [MAX_OFFSET, MAX_COMMIT_GAP_S] = [2100, 8];
const [COMMIT_VARIANT, UPLOAD_VARIANT, TRANSACTION_ID_BYTES] = [7, 9, 32];
let maxOffset = Infinity;

/** Returns the offset at which a `LedgerRequest` ends in its commit, or 0 for another request. */
function parseEndOffset(payload) {
  let index = 1;
  const readVarint = () => {
    let value = 0;
    for (let factor = 1; ; factor *= 128) {
      value += (payload[index] & 127) * factor;
      if (payload[index++] < 128) return value;
    }
  };
  if (payload[0] !== COMMIT_VARIANT && payload[0] !== UPLOAD_VARIANT) return 0;
  readVarint();
  if (payload[0] === COMMIT_VARIANT) return readVarint();
  index += TRANSACTION_ID_BYTES;
  const [, , offset, byteCount] = Array.from({ length: 4 }, readVarint);
  return offset + byteCount;
}

/** Returns the address of a proxy whose connections forward nothing from the first lost request on. */
async function startLossyProxy(address) {
  const [host, port] = address.split(":");
  const server = net.createServer({ noDelay: true }, (inbound) => {
    const outbound = net.connect({ host, port: Number(port), noDelay: true });
    const closeSockets = () => [inbound, outbound].forEach((socket) => socket.destroy());
    for (const socket of [inbound, outbound])
      socket.on("error", closeSockets).on("close", closeSockets);
    outbound.pipe(inbound);
    let [input, isBlocked] = [Buffer.alloc(0), false];
    inbound.on("data", (chunk) => {
      input = Buffer.concat([input, chunk]);
      while (input.length >= 4 && input.length >= 4 + input.readUInt32LE(0)) {
        const frame = input.subarray(0, 4 + input.readUInt32LE(0));
        input = input.subarray(frame.length);
        isBlocked ||= parseEndOffset(frame.subarray(4)) > maxOffset;
        if (!isBlocked) outbound.write(frame);
      }
    });
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return `127.0.0.1:${server.address().port}`;
}

await runCase(async () => {
  const cluster = await Cluster.create({ executorCount: 1 });
  const [executor] = cluster.executors;
  let voters;
  editToml(executor.config, (config) => (voters = config.voters));
  const addresses = await Promise.all(voters.map(startLossyProxy));
  editToml(executor.config, (config) => (config.voters = addresses));
  await cluster.startNodes();
  const client = await cluster.connect();
  const options = { autoResume: false, bufferBytes: Infinity };
  const startMatch = (prefix, valueBytes) =>
    startMatches(client, { prefix, count: 1, valueBytes, intervalMs: 400, options });
  const [[small], [large]] = [await startMatch("small", 8), await startMatch("large", 12_000)];
  await sleep(2000);

  if (!isControl) maxOffset = MAX_OFFSET;
  const startHeight = await getLedgerHeight(cluster);
  let [committedCount, commitTime, maxGapSeconds] = [0, getTime(), 0];
  while ((await getLedgerHeight(cluster)) < startHeight + 220) {
    if (small.committedCount > committedCount)
      [committedCount, commitTime] = [small.committedCount, getTime()];
    maxGapSeconds = Math.max(maxGapSeconds, getTime() - commitTime);
    await sleep(200);
  }
  const { revokeHeight } = await client.getDelegation(large.number);
  const revokeBlocks = revokeHeight && revokeHeight - startHeight;
  const isRevokedInTime = revokeBlocks >= 145 && revokeBlocks <= 200;
  return {
    hasPassed:
      (isControl ? !revokeBlocks : isRevokedInTime) &&
      small.ends.length === 0 &&
      maxGapSeconds <= MAX_COMMIT_GAP_S,
    message: `the large match's revoke: ${revokeBlocks ?? "none"} blocks; the small one had ${small.ends.length} ends, and waited up to ${maxGapSeconds.toFixed(1)} s for a commit`,
  };
});
