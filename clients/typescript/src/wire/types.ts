/** The types of `crates/protocol` that both the ledger and executors send. */

import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import {
  bool,
  byte,
  bytes,
  convert,
  fixedBytes,
  int64,
  list,
  names,
  option,
  struct,
  text,
  uint,
  uint64,
  unit,
  variants,
  type Codec,
  type Infer,
} from "./postcard.js";

const hexBytes = (length: number): Codec<string> =>
  convert(fixedBytes(length), bytesToHex, hexToBytes);

export const chainId = hexBytes(8);
export const publicKey = hexBytes(32);
export const transactionId = hexBytes(32);
export const stateHash = hexBytes(16);
export const keyList = list(text);
export const recordSet = list(option(bytes));

/** `HEIGHT.INDEX` on the ledger and `dDELEGATION.SEQUENCE` on an executor, as in the HTTP API. */
export const version = convert(
  struct({ isOnExecutor: bool, major: uint, minor: uint }),
  ({ isOnExecutor, major, minor }) => `${isOnExecutor ? "d" : ""}${String(major)}.${String(minor)}`,
  (value: string) => {
    const match = /^(d?)(\d+)\.(\d+)$/.exec(value);
    if (!match) throw new RangeError(`${JSON.stringify(value)} is not a version`);
    return { isOnExecutor: match[1] === "d", major: Number(match[2]), minor: Number(match[3]) };
  },
);

const OPERATION_FIELDS = {
  patch: struct({ record: uint, offset: uint, bytes }),
  put: struct({ record: uint, bytes }),
  delete: struct({ record: uint }),
  add: struct({ record: uint, offset: uint, delta: int64 }),
  transfer: struct({
    record: uint,
    offset: uint,
    target: uint,
    targetOffset: uint,
    amount: uint64,
  }),
  expectValue: struct({ record: uint, bytes }),
  expectVersion: struct({ record: uint, version }),
  expectAbsent: struct({ record: uint }),
};
/** In the order of their discriminants. */
export const OPERATION_TYPES = Object.keys(OPERATION_FIELDS);
export const operation = variants(OPERATION_FIELDS);
export type Operation = Infer<typeof operation>;

const arithmeticFailure = struct({ balance: uint64, amount: uint64 });

/** Each variant's name is its error code. */
export const refusal = variants({
  malformed: text,
  invalid: text,
  too_large: struct({ subject: text, size: uint, limit: uint }),
  unauthorized: text,
  not_found: text,
  delegated: struct({ key: text, delegation: uint }),
  stale_delegation: uint,
  operation_failed: struct({
    operationIndex: uint,
    key: text,
    cause: variants({
      absent: unit,
      present: unit,
      value_mismatch: unit,
      version_mismatch: unit,
      out_of_range: struct({ end: uint, length: uint }),
      insufficient_balance: arithmeticFailure,
      overflow: arithmeticFailure,
    }),
  }),
  overloaded: struct({ reason: text, retryAfterMs: uint }),
  unavailable: text,
  not_leader: option(uint),
  expired: struct({ validUntilHeight: uint, height: uint }),
  lease_ended: uint,
  name_conflict: struct({ name: text, delegation: uint }),
  resume_conflict: struct({ delegation: uint, keys: list(text) }),
  not_resumable: struct({ delegation: uint, reason: text }),
  gap: struct({ oldest: uint }),
  suspended: unit,
  ending: uint,
  displaced: unit,
  out_of_order: struct({ expected: uint }),
  slow_consumer: unit,
});
export type Refusal = Infer<typeof refusal>;

export const assignment = struct({ number: uint, origin: uint, lease: uint, startHeight: uint });
export type Assignment = Infer<typeof assignment>;

export const outcome = variants({
  finished: bytes,
  timed_out: unit,
  abandoned: variants({ closed: unit, not_resumed: unit, keys_changed: list(text) }),
});

export const end = struct({
  height: uint,
  isReverted: bool,
  reason: names("finished", "timed_out", "moved", "revoked", "lease_expired"),
  continuation: variants({ resumable: unit, successor: assignment, terminal: outcome }),
});

export const holderRank = struct({ delegation: uint, epoch: uint });
export type HolderRank = Infer<typeof holderRank>;

export const delegationInfo = struct({
  assignment,
  name: text,
  owner: uint,
  executor: text,
  terms: struct({ endHeight: uint, checkpointIntervalMs: uint, weight: byte, closedSlots: uint64 }),
  revokeHeight: option(uint),
  committedSequence: uint,
  committedHeight: uint,
  slots: list(struct({ slot: byte, count: uint, epochStarts: list(uint), rank: holderRank })),
  end: option(end),
  keys: option(keyList),
});
export type DelegationInfo = Infer<typeof delegationInfo>;

export const token = struct({
  formatVersion: byte,
  chainId,
  signer: publicKey,
  validUntilHeight: uint,
  access: variants({
    owner: unit,
    writer: struct({
      origin: uint,
      slot: byte,
      records: option(bytes),
      operations: byte,
      mayFinish: bool,
    }),
    observer: struct({ origin: uint }),
  }),
});
export type Token = Infer<typeof token>;

export const hello = struct({
  magic: fixedBytes(4),
  wireVersion: fixedBytes(2),
  chainId,
  nonce: fixedBytes(16),
});
