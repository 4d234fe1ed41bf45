// A reader without a key or a token must not learn a private record's value.
// A block omits the ID of a private commit, but every other field of that commit follows from the public
// renewals around it. So the reader hashes each guess, and asks `GET /v1/transactions/ID` for its receipt.
// With --control the reader lacks the commit's nonce, as it would if nonces were random.
import { computeDigest } from "../support/signing.mjs";
import { Transaction, createVerdict, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { encode, encodeBytes } from "../support/wire.mjs";

const BID_COUNT = 1000;

/** XXH3-64 of 4 to 8 bytes. */
function hashShortInput(bytes, seed) {
  const truncate = (number) => BigInt.asUintN(64, number);
  const rotateLeft = (word, count) => truncate((word << count) | (word >> (64n - count)));
  const swapped = BigInt(
    Buffer.from(Uint32Array.of(Number(seed & 0xffffffffn)).buffer).readUInt32BE(),
  );
  const mask = truncate((0x1cad21f72c81017cn ^ 0xdb979083e96dd4den) - (seed ^ (swapped << 32n)));
  let hash =
    (BigInt(bytes.readUInt32LE(bytes.length - 4)) + (BigInt(bytes.readUInt32LE()) << 32n)) ^ mask;
  hash = truncate((hash ^ rotateLeft(hash, 49n) ^ rotateLeft(hash, 24n)) * 0x9fb21c651e98df25n);
  hash = truncate((hash ^ ((hash >> 35n) + BigInt(bytes.length))) * 0x9fb21c651e98df25n);
  return hash ^ (hash >> 28n);
}

function decodeVarints(bytes, count) {
  const numbers = [];
  for (let [position, number, scale] = [0, 0, 1]; numbers.length < count; position++) {
    [number, scale] = [number + (bytes[position] & 127) * scale, scale * 128];
    if (bytes[position] < 128) [numbers[numbers.length], number, scale] = [number, 0, 1];
  }
  return numbers;
}

/** The first checkpoint of a delegation with one record, after one transaction of slot 0. */
function encodeCheckpoint(number, bid) {
  const value = Buffer.from(BigUint64Array.of(BigInt(bid)).buffer);
  const checksum = hashShortInput(value, hashShortInput(Buffer.from([8, 0, 0, 0]), 0n));
  const slotUpdate = [0, 1, [1, [1, 0], number, 0]];
  return encode(
    0,
    number,
    0,
    1,
    [2, 1, slotUpdate, 0],
    Buffer.from(BigUint64Array.of(checksum).buffer, 0, 4),
    encodeBytes(encode(1, 1, 8, value)),
  );
}

/** Uses only HTTP requests without an `Authorization` header. */
async function inferBid(cluster, number) {
  const { committed_height: height, lease } = await cluster.getJson(`/v1/delegations/${number}`);
  let renewal;
  for (let earlier = height - 1; !renewal; earlier--) {
    const commits = (await cluster.getJson(`/v1/blocks/${earlier}`)).transactions.filter(
      ({ kind, raw }) => kind === "commit" && raw,
    );
    renewal = commits.length && Buffer.from(commits.at(-1).raw, "base64");
  }
  const [, nonce, , , , , intakeLimit, , utilization] = decodeVarints(renewal.subarray(41), 9);
  const checkpoints = Array.from({ length: BID_COUNT }, (_, bid) =>
    encodeBytes(encodeCheckpoint(number, bid)),
  );
  let requestCount = 0;
  for (const [lateness, percent] of [0, 1].flatMap((blocks) =>
    [0, 1, -1, 2].map((step) => [blocks, Math.max(0, utilization + step)]),
  )) {
    const header = encode(
      renewal.subarray(0, 41),
      height - lateness + 3,
      isControl ? 1e9 : nonce + 1,
      12,
      lease,
      height - lateness - 1,
      0,
      intakeLimit,
      0,
      percent,
    );
    for (let bid = 0; bid < BID_COUNT; bid++) {
      const id = computeDigest("transaction", Buffer.concat([header, checkpoints[bid]])).toString(
        "hex",
      );
      requestCount++;
      if ((await cluster.getJson(`/v1/transactions/${id}?min_height=0`)).receipt)
        return { bid, requestCount };
    }
  }
  return { requestCount };
}

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const owner = await cluster.connect();
  const auction = await owner.delegate("auction", {
    keys: ["bid/ann"],
    privatePrefixes: ["bid/"],
  });
  await sleep(3000);
  const secretBid = Math.floor(Math.random() * BID_COUNT);
  await (
    await auction.apply(new Transaction().add("bid/ann", secretBid))
  ).committed;
  console.log(
    `the bid is ${secretBid}, and an anonymous read gets ${JSON.stringify((await cluster.getJson("/v1/records?key=bid/ann")).records)}`,
  );

  const start = Date.now();
  const { bid, requestCount } = await inferBid(cluster, auction.number);
  console.log(`${requestCount} anonymous requests in ${Date.now() - start} ms inferred: ${bid}`);
  return createVerdict(
    bid === secretBid
      ? [`a reader without a key or a token learned the private bid ${bid} of a live match`]
      : [],
    "no receipt confirmed a guess of the private value",
  );
});
