/** The plain values that the core returns. `crates/client-ffi/src/views` defines their fields. */

type Variants<Values> = {
  [Type in keyof Values]: { type: Type; value: Values[Type] };
}[keyof Values];

/** The details of a `RefusedError`. */
export type Refusal = Variants<{
  malformed: string;
  invalid: string;
  too_large: { subject: string; size: number; limit: number };
  unauthorized: string;
  not_found: string;
  delegated: { key: string; delegation: number };
  stale_delegation: number;
  operation_failed: { operationIndex: number; key: string; cause: OperationFailure };
  overloaded: { reason: string; retryAfterMs: number };
  unavailable: string;
  not_leader: number | null;
  expired: { validUntilHeight: number; height: number };
  lease_ended: number;
  name_conflict: { name: string; delegation: number };
  resume_conflict: { delegation: number; keys: readonly string[] };
  not_resumable: { delegation: number; reason: string };
  gap: { oldest: number };
  suspended: null;
  ending: number;
  displaced: null;
  out_of_order: { expected: number };
  slow_consumer: null;
  quota_exceeded: { subject: string; size: number; limit: number };
  chain_mismatch: string;
  height_not_reached: { position: number; end: number };
  program_rejected: string;
  program_trapped: string;
  name_used: { name: string; reason: string };
  join_refunded: { delegation: number };
  already_added: { delegation: number; key: string };
  /** An error of a later release. */
  other: { code: string };
}>;

export type OperationFailure = Variants<{
  absent: null;
  present: null;
  value_mismatch: null;
  version_mismatch: null;
  out_of_range: { end: number; length: number };
  insufficient_balance: { balance: bigint; amount: bigint };
  overflow: { balance: bigint; amount: bigint };
  overlap: { offset: number; targetOffset: number };
  /** The caller may not read the record, so its balance or length is withheld. */
  hidden: null;
  unguarded_overwrite: null;
}>;

export interface Assignment {
  number: number;
  /** The number of the first delegation with this name. */
  origin: number;
  lease: number;
  startHeight: number;
}

/** How a name ended. Each name has exactly one. */
export type Outcome = Variants<{
  finished: Uint8Array;
  timed_out: null;
  abandoned: Variants<{
    closed: null;
    not_resumed: null;
    reclaimed: null;
    program_failed: string;
    keys_changed: readonly string[];
  }>;
}>;

export interface DelegationEnd {
  height: number;
  /** True if no final checkpoint arrived. Unless it is `recovered`, uncommitted transactions are lost. */
  isReverted: boolean;
  reason: "finished" | "timed_out" | "moved" | "revoked" | "lease_expired" | "program_failed";
  continuation: Variants<{
    resumable: null;
    recoverable: null;
    recovered: Assignment;
    successor: Assignment;
    terminal: Outcome;
  }>;
}

export interface DelegationInfo {
  assignment: Assignment;
  name: string;
  owner: number;
  /** After a failover, the former standby. */
  executor: string;
  /** The attached standby. While it is null, a failure of the executor rolls back. */
  standby: string | null;
  /** It has reverted, and its records stay locked while the ledger reassigns it. */
  isReserved: boolean;
  /** The region that it was requested in, or else that of its first executor. */
  region: string | null;
  /** Why its program has failed, or why its ticks were not applied as of the last checkpoint. */
  programError: string | null;
  /** Why the last replacement of its program has failed. */
  upgradeError: string | null;
  terms: {
    endHeight: number;
    checkpointIntervalMs: number;
    weight: number;
    closedSlots: bigint;
    recoveryTimeoutMs: number;
    record: boolean;
    program: {
      hash: string;
      /** The program that `hash` replaces, until a checkpoint has the switch. */
      previousHash: string | null;
      /** Rounded to the nearest integer. */
      tickMs: number | null;
      tickNs: number | null;
      randomSeed: bigint | null;
      fuel: number;
    } | null;
  };
  revokeHeight: number | null;
  committedSequence: number;
  committedHeight: number;
  slots: readonly {
    slot: number;
    count: number;
    epochStarts: readonly number[];
    rank: { delegation: number; epoch: number };
  }[];
  /** Null while the delegation is active. */
  end: DelegationEnd | null;
  /** Null if they were not requested, or are no longer retained. */
  keys: readonly string[] | null;
  prefixes: readonly string[] | null;
  /** What the ledger deletes with the outcome. Null exactly if `keys` is. */
  temporary: {
    prefixes: readonly string[];
    remainders: readonly { prefix: string; target: string }[];
  } | null;
  privatePrefixes: readonly string[];
  /** The other records are private too. The lists are empty unless `kind` is "listed". */
  public: {
    kind: "all" | "initial" | "listed";
    keys: readonly string[];
    prefixes: readonly string[];
  };
}

export interface OutcomeEntry {
  cursor: number;
  height: number;
  owner: number;
  name: string;
  /** The last delegation with this name. */
  number: number;
  committedSequence: number;
  outcome: Outcome;
}

/** One record of the settled view after a block. Without a value and a held credit, it has left the view. */
export interface Change {
  height: number;
  /** The leader's wall clock. Null with the cause `existing`. */
  sealedUnixMs: number | null;
  key: string;
  value: Uint8Array | null;
  version: string | null;
  /** The first delegation of the lineage that locks the record. */
  delegation: number | null;
  heldCredit: bigint;
  cause:
    | "existing"
    | "write"
    | "lock"
    | "return"
    | "revert"
    | "release"
    | "checkpoint"
    | "payment"
    | "cleanup"
    | "private"
    | "public";
  /** The ID of a write's signer, or of the owner of the delegation that caused the change. */
  principal: number | null;
}

/** All changes of one block under a prefix, or a part of the records with which a feed begins. */
export interface ChangeBatch {
  /** The `afterHeight` with which a new feed continues. Null while more existing records follow. */
  height: number | null;
  changes: readonly Change[];
}

export interface LeaseInfo {
  id: number;
  executor: string;
  address: string;
  capacity: number;
  delegationCount: number;
  renewalHeight: number;
  expiryHeight: number;
  isDraining: boolean;
  isCordoned: boolean;
  zone: string | null;
  region: string | null;
  /** The recent busy share of its event loop, from 0 to 100. */
  utilizationPercent: number;
}

/** The result of a ledger transaction that is in a block. */
export interface Receipt {
  height: number;
  index: number;
  result: Variants<{ ok: Effect; error: Refusal }>;
}

export type Effect = Variants<{
  done: null;
  delegated: { assignment: Assignment; isNew: boolean };
  resumed: readonly Variants<{ ok: Assignment; error: Refusal }>[];
  batch: readonly { delegation: number; error: Refusal }[];
}>;

/** A checkpoint on the ledger that includes a transaction. */
export interface Committed {
  delegation: number;
  sequence: number;
  height: number;
}

/** A transaction that the executor applied. A revert can still roll it back. */
export interface Applied {
  delegation: number;
  sequence: number;
  /** False if the acknowledgement was lost, so that `sequence` is only an upper bound. */
  isSequenceExact: boolean;
  /** What the program replied to a call. Null without a reply, or if the acknowledgement was lost. */
  reply: Uint8Array | null;
  /** Resolves when the ledger has the transaction, or rejects with `RolledBackError`. */
  committed: Promise<Committed>;
}
