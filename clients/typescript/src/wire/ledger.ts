/** Ledger transactions, and the messages between a ledger node and a client. */

import {
  bool,
  byte,
  bytes,
  list,
  names,
  option,
  struct,
  text,
  uint,
  uint64,
  unit,
  unused,
  variants,
  type Infer,
} from "./postcard.js";
import {
  assignment,
  chainId,
  delegationInfo,
  keyList,
  outcome,
  publicKey,
  recordSet,
  refusal,
  stateHash,
  transactionId,
  version,
} from "./types.js";

const placement = struct({ executor: option(text), isRequired: bool, avoid: list(uint) });

const permission = variants({ administer: unit, execute: unit, write: text });

const body = variants({
  write: struct({ keys: keyList, operations: bytes }),
  delegate: struct({
    name: text,
    keys: keyList,
    operations: bytes,
    placement,
    durationBlocks: uint,
    checkpointIntervalMs: uint,
    weight: byte,
  }),
  extend: list(struct({ delegation: uint, endHeight: uint })),
  revoke: list(uint),
  revokeLease: uint,
  resume: struct({ delegations: list(uint), placement }),
  close: list(uint),
  closeSlots: struct({ delegation: uint, slots: uint64 }),
  register: unused,
  commit: unused,
  expire: unused,
  administer: struct({
    principal: text,
    changes: list(
      variants({
        addKey: publicKey,
        removeKey: publicKey,
        grant: permission,
        withdraw: permission,
      }),
    ),
  }),
  cordon: struct({ executor: text, isCordoned: bool }),
});
export type Body = Infer<typeof body>;

export const ledgerTransaction = struct({
  formatVersion: byte,
  chainId,
  signer: publicKey,
  validUntilHeight: uint,
  nonce: uint64,
  body,
});

const effect = variants({
  done: unit,
  delegated: struct({ assignment, isNew: bool }),
  resumed: list(variants({ ok: assignment, error: refusal })),
  batch: list(struct({ delegation: uint, error: refusal })),
  registered: struct({ lease: uint, expiryHeight: uint }),
});
export type Effect = Infer<typeof effect>;

const receipt = struct({
  height: uint,
  index: uint,
  result: variants({ ok: effect, error: refusal }),
});
export type Receipt = Infer<typeof receipt>;

const query = variants({
  records: keyList,
  listing: struct({ prefix: text, after: option(text), limit: uint }),
  delegations: struct({ numbers: list(uint), withKeys: bool }),
  delegationByName: struct({ owner: uint, name: text }),
  delegationPage: struct({ owner: uint, after: option(uint), limit: uint }),
  checkpoint: uint,
  outcomes: struct({ owner: option(uint), afterCursor: uint, limit: uint }),
  leases: option(list(uint)),
  receipt: transactionId,
  principals: option(publicKey),
  parameters: unit,
  delegationByOrigin: uint,
});
export type Query = Infer<typeof query>;

const records = struct({
  values: recordSet,
  metadata: list(
    struct({
      version: option(version),
      delegation: option(struct({ number: uint, sequence: uint })),
    }),
  ),
});
export type WireRecords = Infer<typeof records>;

const outcomeEntry = struct({
  cursor: uint,
  height: uint,
  owner: uint,
  name: text,
  number: uint,
  committedSequence: uint,
  outcome,
});
export type OutcomeEntry = Infer<typeof outcomeEntry>;

const leaseInfo = struct({
  id: uint,
  executor: text,
  address: text,
  capacity: uint,
  delegationCount: uint,
  renewalHeight: uint,
  expiryHeight: uint,
  isDraining: bool,
  isCordoned: bool,
});
export type LeaseInfo = Infer<typeof leaseInfo>;

const answer = variants({
  records,
  listing: struct({ keys: keyList, records, hasMore: bool }),
  delegations: list(option(delegationInfo)),
  delegationPage: struct({ delegations: list(delegationInfo), hasMore: bool }),
  checkpoint: option(struct({ sequence: uint, keys: keyList, values: recordSet })),
  outcomes: struct({ entries: list(outcomeEntry), nextCursor: uint }),
  leases: list(leaseInfo),
  receipt: option(receipt),
  principals: list(
    struct({ id: uint, name: text, keys: list(publicKey), permissions: list(permission) }),
  ),
  parameters: struct({
    writesPerS: uint,
    maxWriteBytes: uint,
    maxDelegationsPerWrite: uint,
    leaseTtlBlocks: uint,
    maxLeases: uint,
    maxCheckpointIntervalS: uint,
  }),
});
type Answers = { [A in Infer<typeof answer> as A["type"]]: A["value"] };
export type AnswerTo<Q extends Query> = Answers[Q["type"] extends keyof Answers
  ? Q["type"]
  : "delegations"];

const watchFilter = variants({ prefix: text, delegation: uint });
export type WatchFilter = Infer<typeof watchFilter>;

const watchBlock = struct({
  height: uint,
  keys: list(text),
  records,
  delegations: list(delegationInfo),
});
export type WireWatchBlock = Infer<typeof watchBlock>;

export const ledgerRequest = variants({
  submit: struct({ id: uint, transaction: bytes }),
  /** `minHeight` is null in a linearizable query. */
  query: struct({ id: uint, minHeight: option(uint), query }),
  watch: struct({ id: uint, filter: watchFilter, afterHeight: option(uint) }),
  cancel: struct({ id: uint }),
  status: struct({ id: uint }),
});
export type LedgerRequest = Infer<typeof ledgerRequest>;

export const ledgerResponse = variants({
  receipt: struct({ id: uint, receipt }),
  refused: struct({ id: uint, error: refusal }),
  undecided: struct({ id: uint, leader: option(uint) }),
  answer: struct({ id: uint, height: uint, answer }),
  watchBlock: struct({ id: uint, block: watchBlock }),
  status: struct({
    id: uint,
    name: text,
    index: uint,
    role: names("leader", "follower", "replica", "recovering"),
    leader: option(uint),
    term: uint,
    height: uint,
    stateHash,
  }),
  feedBlock: unused,
  credit: unused,
  disconnect: refusal,
});
export type LedgerResponse = Infer<typeof ledgerResponse>;
