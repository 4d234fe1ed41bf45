/** The messages between an executor and a client. */

import {
  bool,
  byte,
  bytes,
  list,
  option,
  struct,
  uint,
  uint64,
  unit,
  variants,
  type Infer,
} from "./postcard.js";
import { assignment, end, holderRank, keyList, recordSet, refusal, version } from "./types.js";

const open = struct({
  channel: uint,
  assignment,
  token: bytes,
  writer: option(struct({ slot: byte, holderId: uint64, attempt: uint, rank: option(holderRank) })),
  isSubscribed: bool,
});
export type Open = Infer<typeof open>;

export const executorRequest = variants({
  apply: struct({ channel: uint, number: uint, operations: bytes }),
  finish: struct({ channel: uint, number: uint, operations: bytes, result: bytes }),
  open,
  checkpoint: struct({ channel: uint }),
  read: struct({ channel: uint }),
  close: struct({ channel: uint }),
  release: struct({ channel: uint }),
  openIfVacant: open,
});
export type ExecutorRequest = Infer<typeof executorRequest>;

const watermark = struct({ sequence: uint, height: uint, count: uint });
export type Watermark = Infer<typeof watermark>;

const snapshot = struct({ sequence: uint, values: recordSet, versions: list(version) });
export type Snapshot = Infer<typeof snapshot>;

const opened = struct({
  channel: uint,
  keys: keyList,
  snapshot,
  watermark,
  writer: option(struct({ epoch: uint, rank: holderRank, count: uint, lastSequence: uint })),
});
export type Opened = Infer<typeof opened>;

export const executorResponse = variants({
  applied: struct({ channel: uint, number: uint, sequence: uint, runLength: uint }),
  committed: struct({ channel: uint, watermark }),
  rejected: struct({ channel: uint, number: uint, error: refusal }),
  update: struct({ channel: uint, sequence: uint, operations: bytes }),
  opened,
  snapshot: struct({ channel: uint, snapshot }),
  closed: struct({
    channel: uint,
    reason: variants({ requested: unit, ended: end, error: refusal }),
  }),
  heartbeat: struct({ lease: option(uint), height: uint, isSuspended: bool }),
  disconnect: refusal,
});
export type ExecutorResponse = Infer<typeof executorResponse>;
export type ChannelResponse = Exclude<ExecutorResponse, { type: "heartbeat" | "disconnect" }>;
