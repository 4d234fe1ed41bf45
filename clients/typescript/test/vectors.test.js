// The values here mirror crates/protocol/tests/vectors.rs, which produces the expected bytes.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Transaction } from "../dist/index.js";
import { Signer } from "../dist/signing.js";
import { executorRequest, executorResponse } from "../dist/wire/executor.js";
import { ledgerRequest, ledgerResponse } from "../dist/wire/ledger.js";
import { decodeValues, encodeText, encodeValue } from "../dist/wire/postcard.js";
import { hello, refusal } from "../dist/wire/types.js";

const text = readFileSync(
  new URL("../../../crates/protocol/tests/vectors.txt", import.meta.url),
  "utf8",
);
const vectors = Object.fromEntries(text.split("\n").map((line) => line.split(" ")));
const toHex = (parts) => Buffer.concat(parts).toString("hex");
const tag = (type, value = null) => ({ type, value });

function checkCodec(name, codec, values) {
  assert.deepEqual([...decodeValues(codec, Buffer.from(vectors[name], "hex"))], values);
  assert.equal(toHex(values.map((value) => encodeValue(codec, value))), vectors[name]);
}

const [id, channel, owner, delegation, MAX_UINT64] = [1, 1, 1, 300, 2n ** 64n - 1n];
const [xy, empty, chainId, keys] = [
  encodeText("xy"),
  new Uint8Array(),
  "01".repeat(8),
  ["a", "é/😀"],
];
const assignment = { number: delegation, origin: 2, lease: 3, startHeight: 2 ** 40 };
const rank = { delegation, epoch: 1 };
const error = tag("suspended");
const createEnd = (continuation) => ({
  height: 9,
  isReverted: true,
  reason: "lease_expired",
  continuation,
});
const signer = new Signer(chainId, "07".repeat(32));
const write = new Transaction()
  .put("a", "0123456789")
  .patch("a", 200, xy)
  .delete(keys[1])
  .add(keys[1], -(2n ** 63n), 8)
  .transfer("a", keys[1], MAX_UINT64, { sourceOffset: 1, targetOffset: 2 })
  .expectValue("a", "")
  .expectVersion("a", "1000.7")
  .expectVersion("a", "d300.5")
  .expectAbsent(keys[1])
  .encodeWithKeys();

test("encodes the handshake and the operations", () => {
  checkCodec("hello", hello, [
    {
      magic: encodeText("LSHD"),
      wireVersion: Uint8Array.of(1, 0),
      chainId,
      nonce: new Uint8Array(16).fill(3),
    },
  ]);
  assert.equal(toHex([write.operations]), vectors.operations);
});

test("signs transactions and tokens to the same bytes", () => {
  const placement = { executor: "e", isRequired: true, avoid: [3] };
  const bodies = [
    tag("write", write),
    tag("delegate", {
      name: "m",
      keys,
      operations: empty,
      placement,
      durationBlocks: 4500,
      checkpointIntervalMs: 1000,
      weight: 2,
    }),
    tag("extend", [{ delegation, endHeight: 8 }]),
    tag("revoke", [delegation]),
    tag("revokeLease", 3),
    tag("resume", { delegations: [delegation], placement }),
    tag("close", [delegation]),
    tag("closeSlots", { delegation, slots: 2n ** 63n }),
    tag("administer", {
      principal: "p",
      changes: [tag("removeKey", signer.publicKey), tag("withdraw", tag("write", "a"))],
    }),
    tag("cordon", { executor: "e", isCordoned: true }),
  ];
  const signed = bodies.map((body) => signer.signTransaction(body, 9, MAX_UINT64));
  assert.equal(
    signed.map(({ id, encoding }) => id + toHex([encoding])).join(""),
    vectors.transactions,
  );
  const writer = {
    origin: delegation,
    slot: 2,
    records: Uint8Array.of(0, 2),
    operations: 8,
    mayFinish: true,
  };
  const accesses = [tag("owner"), tag("writer", writer), tag("observer", { origin: delegation })];
  assert.equal(toHex(accesses.map((access) => signer.signToken(access, 9))), vectors.tokens);
});

test("decodes every error", () => {
  const amounts = { balance: 1n, amount: 2n };
  const causes = [
    tag("absent"),
    tag("present"),
    tag("value_mismatch"),
    tag("version_mismatch"),
    tag("out_of_range", { end: 2, length: 1 }),
    tag("insufficient_balance", amounts),
    tag("overflow", amounts),
  ];
  checkCodec("errors", refusal, [
    tag("malformed", "t"),
    tag("invalid", "t"),
    tag("too_large", { subject: "t", size: 2, limit: 1 }),
    tag("unauthorized", "t"),
    tag("not_found", "t"),
    tag("delegated", { key: "t", delegation }),
    tag("stale_delegation", delegation),
    tag("overloaded", { reason: "t", retryAfterMs: 400 }),
    tag("unavailable", "t"),
    tag("not_leader", 4),
    tag("expired", { validUntilHeight: 1, height: 2 }),
    tag("lease_ended", 3),
    tag("name_conflict", { name: "t", delegation }),
    tag("resume_conflict", { delegation, keys: ["t"] }),
    tag("not_resumable", { delegation, reason: "t" }),
    tag("gap", { oldest: 1 }),
    tag("suspended"),
    tag("ending", delegation),
    tag("displaced"),
    tag("out_of_order", { expected: 1 }),
    tag("slow_consumer"),
    ...causes.map((cause) => tag("operation_failed", { operationIndex: 1, key: "t", cause })),
  ]);
});

test("encodes every ledger request", () => {
  const queries = [
    tag("records", keys),
    tag("listing", { prefix: "a", after: "b", limit: 10 }),
    tag("delegations", { numbers: [delegation], withKeys: true }),
    tag("delegationByName", { owner, name: "m" }),
    tag("delegationByOrigin", delegation),
    tag("delegationPage", { owner, after: delegation, limit: 10 }),
    tag("checkpoint", delegation),
    tag("outcomes", { owner, afterCursor: 2, limit: 10 }),
    tag("leases", [3]),
    tag("receipt", "02".repeat(32)),
    tag("principals"),
  ];
  checkCodec("ledger_requests", ledgerRequest, [
    ...queries.map((query) => tag("query", { id, minHeight: 9, query })),
    tag("query", { id, minHeight: null, query: tag("parameters") }),
    tag("submit", { id, transaction: xy }),
    tag("watch", { id, filter: tag("prefix", "a"), afterHeight: null }),
    tag("watch", { id, filter: tag("delegation", delegation), afterHeight: 9 }),
    tag("cancel", { id }),
  ]);
});

test("decodes every ledger response", () => {
  const values = [xy, null];
  const records = {
    values,
    metadata: [
      { version: "1000.7", delegation: { number: delegation, sequence: 5 } },
      { version: null, delegation: null },
    ],
  };
  const info = {
    assignment,
    name: "m",
    owner,
    executor: "e",
    terms: { endHeight: 8, checkpointIntervalMs: 1000, weight: 2, closedSlots: 2n ** 63n },
    revokeHeight: 7,
    committedSequence: 5,
    committedHeight: 6,
    slots: [{ slot: 1, count: 4, epochStarts: [0, 2], rank }],
    end: createEnd(tag("successor", assignment)),
    keys,
  };
  const causes = [tag("closed"), tag("not_resumed"), tag("keys_changed", ["a"])];
  const outcomes = [
    tag("finished", xy),
    tag("timed_out"),
    ...causes.map((cause) => tag("abandoned", cause)),
  ];
  const entries = outcomes.map((outcome) => ({
    cursor: 2,
    height: 9,
    owner,
    name: "m",
    number: delegation,
    committedSequence: 5,
    outcome,
  }));
  const answers = [
    tag("records", records),
    tag("listing", { keys, records, hasMore: true }),
    tag("delegations", [info, null]),
    tag("delegationPage", { delegations: [info], hasMore: true }),
    tag("checkpoint", { sequence: 5, keys, values }),
    tag("outcomes", { entries, nextCursor: 3 }),
    tag("leases", [
      {
        id: 3,
        executor: "e",
        address: "h:1",
        capacity: 10,
        delegationCount: 2,
        renewalHeight: 8,
        expiryHeight: 9,
        isDraining: true,
        isCordoned: false,
      },
    ]),
    tag("receipt", { height: 9, index: 7, result: tag("error", error) }),
    tag("principals", [
      {
        id: owner,
        name: "p",
        keys: ["02".repeat(32)],
        permissions: [tag("administer"), tag("execute")],
      },
    ]),
    tag("parameters", {
      writesPerS: 2000,
      maxWriteBytes: 4096,
      maxDelegationsPerWrite: 64,
      leaseTtlBlocks: 15,
      maxLeases: 1200,
      maxCheckpointIntervalS: 120,
    }),
  ];
  const effects = [
    tag("done"),
    tag("delegated", { assignment, isNew: true }),
    tag("resumed", [tag("ok", assignment), tag("error", error)]),
    tag("batch", [{ delegation, error }]),
  ];
  checkCodec("ledger_responses", ledgerResponse, [
    ...answers.map((answer) => tag("answer", { id, height: 9, answer })),
    ...effects.map((effect) =>
      tag("receipt", { id, receipt: { height: 9, index: 7, result: tag("ok", effect) } }),
    ),
    tag("refused", { id, error }),
    tag("undecided", { id, leader: 4 }),
    tag("watchBlock", { id, block: { height: 9, keys: ["a", "b"], records, delegations: [info] } }),
    tag("disconnect", error),
  ]);
});

test("encodes and decodes every executor message", () => {
  const [number, operations] = [4, xy];
  const writer = { slot: 2, holderId: MAX_UINT64, attempt: 3, rank };
  const open = { channel, assignment, token: xy, writer, isSubscribed: true };
  checkCodec("executor_requests", executorRequest, [
    tag("apply", { channel, number, operations }),
    tag("finish", { channel, number, operations, result: empty }),
    tag("open", open),
    ...["checkpoint", "read", "close", "release"].map((type) => tag(type, { channel })),
    tag("openIfVacant", open),
  ]);
  const watermark = { sequence: 5, height: 6, count: 4 };
  const snapshot = { sequence: 5, values: [xy, null], versions: ["1000.7", "1000.7"] };
  const ends = [tag("resumable"), tag("terminal", tag("timed_out"))].map(createEnd);
  const reasons = [tag("requested"), ...ends.map((end) => tag("ended", end)), tag("error", error)];
  checkCodec("executor_responses", executorResponse, [
    tag("applied", { channel, number, sequence: 5, runLength: 2 }),
    tag("committed", { channel, watermark }),
    tag("rejected", { channel, number, error }),
    tag("update", { channel, sequence: 5, operations }),
    tag("opened", {
      channel,
      keys,
      snapshot,
      watermark,
      writer: { epoch: 1, rank, count: 4, lastSequence: 5 },
    }),
    tag("snapshot", { channel, snapshot }),
    ...reasons.map((reason) => tag("closed", { channel, reason })),
    tag("heartbeat", { lease: 3, height: 9, isSuspended: true }),
    tag("disconnect", error),
  ]);
});
