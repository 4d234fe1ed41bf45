/** The options of clients, handles and tokens. The core validates them and has their defaults. */

import type { Transaction } from "./transaction.js";

export interface ClientOptions {
  chainId: string;
  /**
   * The one URL of a proxy or a load balancer, through which the client also finds the archives and
   * the relays. Or the base URL of each ledger node's HTTP API: the voters by index, then the replicas.
   */
  ledgerUrls: readonly string[];
  /** The same for the archives, which `followChanges` and `readHistory` need. */
  archiveUrls?: readonly string[];
  /** The `host:port`, URL or path of each relay. With any, `join` with an observer's token uses no executor. */
  relays?: readonly string[];
  /** The contents of a `.key` file. Without it the client can read, and join with a token. */
  key?: string;
  /** A token that reads and watches present instead of `key`, to see its private records. */
  token?: string;
  /** Limits a ledger request with its retries, and the opening of a handle. 30 s by default. */
  timeoutMs?: number;
  createSocket?: (url: string) => WebSocket;
}

export interface HandleOptions {
  /** The writer slot, 0 by default, or null to observe only. A token names its own. */
  slot?: number | null;
  /** Keeps `state` current with every writer's transactions. */
  subscribe?: boolean;
  /** Resumes the delegation when it reverts. Needs the owner's key. */
  autoResume?: boolean;
  /**
   * Revokes the delegation if its executor renews but is silent. On by default. `false` also
   * applies to the holders of the tokens that the handle issues.
   */
  autoRevoke?: boolean;
  /** Submits rolled-back transactions again on the successor. Implies `autoResume`. */
  replay?: boolean;
  /** Without a successor after this long, 60 s by default, a replay becomes a rollback. */
  replayTimeoutMs?: number;
  /** `apply` is refused with `overloaded` while this much, 4 MiB by default, is uncommitted. It may be `Infinity`. */
  bufferBytes?: number;
  /** A transaction that the handle could not send within this time is refused with `unavailable`. */
  maxQueueDelayMs?: number;
  /** The executor may hold other writers' updates for this long, 0 by default, to save packets. */
  updateIntervalMs?: number;
}

/** A token names its slot, and cannot resume. */
export type JoinOptions = Pick<
  HandleOptions,
  "subscribe" | "autoRevoke" | "bufferBytes" | "maxQueueDelayMs" | "updateIntervalMs"
>;

/** An amount that moves between the integers at offset 0 of two records. */
export interface Payment {
  source: string;
  target: string;
  amount: bigint | number;
}

/** What happens on the ledger together with the locking of keys. */
export interface LockOptions {
  /** Runs atomically with the lock. It may also name undelegated records, without locking them. */
  transaction?: Transaction;
  /** Paid with the lock, and returned if the delegation times out or is abandoned. */
  fees?: readonly Payment[];
  /** Paid from locked records, once, if the delegation times out or is abandoned. */
  refunds?: readonly Payment[];
}

export interface AddKeysOptions extends LockOptions {
  /**
   * The match runs the request with this ID once. By default, equal requests that change a balance
   * are one request, so a second join with the same fee needs a new ID.
   */
  requestId?: string;
}

export interface DelegateOptions extends HandleOptions, LockOptions {
  keys?: readonly string[];
  /** Locks every key under these, so that transactions can create and delete such records. */
  prefixes?: readonly string[];
  /** As `prefixes`, and the ledger deletes their records with the outcome. None may exist yet. */
  temporary?: readonly string[];
  /**
   * Only the temporary records under one of these prefixes can be paid. What the credits and refunds
   * leave of their balances is credited to `target`.
   */
  remainders?: readonly { prefix: string; target: string }[];
  /** Until the outcome, only the owner, and tokens that allow it, read its records under these. */
  privatePrefixes?: readonly string[];
  /**
   * Makes every other record private too, also those that the delegation gets later. With
   * `privatePrefixes`, the default is `keys` and `prefixes`.
   */
  public?: readonly string[] | KeySet;
  /** The hash that `deployProgram` returned. */
  program?: string;
  /** The period of the program's timer, such as `1000 / 60`. It has none by default. */
  tickMs?: number;
  /** A public seed for the program's random numbers, for tests. Anyone can then predict them. */
  randomSeed?: number | bigint;
  /** The fuel of each call: 1,000,000 by default, and at most the chain's `max_call_fuel`. */
  fuel?: number;
  /** The executor that must take the delegation. The least loaded by default. */
  executor?: string;
  /** The delegation and its successors stay there while it has capacity. By default, that of the first executor. */
  region?: string;
  /** Allows a standby in another region while the primary's has none. Every acknowledgement then crosses the two. */
  remoteStandby?: boolean;
  /** Replicates the delegation to a second executor, so that the failure of one loses nothing. */
  standby?: boolean;
  /** Has the ledger start a successor when the executor's lease expires, with no writer between. */
  reassign?: boolean;
  /**
   * How long after a revert the executor may take to return and commit the applied transactions,
   * up to 5 minutes. A rollback is reported that much later. 0 by default, or 8 s with `standby`.
   */
  recoveryTimeoutMs?: number;
  /** Has the archives store every committed transaction, for `readRecording`. */
  record?: boolean;
  /** 30 minutes by default. */
  durationMs?: number;
  /** 1 s by default. */
  checkpointIntervalMs?: number;
  /** From 1 to 8: that many times the checkpoint rate when the ledger is overloaded. */
  weight?: number;
}

export interface MessageOptions {
  /** The slots whose holders get the message. All by default, the sender's included. */
  slots?: readonly number[];
  /** Whether the observers get it. By default they do unless `slots` is given. */
  observers?: boolean;
}

export type ProgramChange = Pick<DelegateOptions, "program" | "fuel">;

/** The records with one of these keys, or whose key starts with one of these prefixes. */
export interface KeySet {
  keys?: readonly string[];
  prefixes?: readonly string[];
}

/** One kind of change that a token allows on some records. An offset is 0 by default. */
export type TokenRule = KeySet &
  (
    | { allow: "put" | "delete" | "release" }
    /** The bytes from `start` to before `end`. All of them by default. */
    | { allow: "patch"; start?: number; end?: number }
    /** An `add` in one direction. */
    | { allow: "increase" | "decrease"; offset?: number }
    /** From these records to those of `to`. */
    | { allow: "transfer"; to: readonly string[] | KeySet; offset?: number; targetOffset?: number }
  );

/** A token allows guards, and only the changes that `rules`, or `keys` with `operations`, list. */
export interface TokenOptions {
  rules?: readonly TokenRule[];
  /** The records on which the holder may use `operations` without further restriction. */
  keys?: readonly string[];
  operations?: readonly ("patch" | "put" | "delete" | "add")[];
  /** The records that the holder sees. The others look absent. All by default. */
  readable?: readonly string[] | KeySet;
  /** Allows `readable` to hide public records, which anyone can still read on the ledger. */
  filterOnly?: boolean;
  /** Shows every private record. A delegation with any needs this or `readable`. */
  mayReadPrivate?: boolean;
  mayFinish?: boolean;
  /** Allows inputs to the delegation's program. */
  mayCall?: boolean;
  /** Allows `sendMessage`. Messages count toward the rates as transactions do. */
  maySend?: boolean;
  /** The total size to which the holder may grow its records. 16 KiB by default. */
  maxBytes?: number;
  /** 250 by default. Transactions beyond a rate wait in the holder's handle. */
  transactionsPerSecond?: number;
  /** 256 KiB by default. */
  bytesPerSecond?: number;
  /** One hour by default. */
  validityMs?: number;
}

export interface RecordingOptions {
  /** Reads as this token's holder, in place of the client's key or token. */
  token?: string;
  /** Waits for later transactions until the name has an outcome. */
  follow?: boolean;
  /** Begins with the last state that the reader may see. */
  fromLatest?: boolean;
}

export interface ObserverTokenOptions {
  /** The holder sees only committed states that are this old, through a relay. It needs `record`. */
  delayMs?: number;
  /** Shows every private record. A delegation with any needs this or `delayMs`. */
  mayReadPrivate?: boolean;
  /** An hour by default. */
  validityMs?: number;
}
