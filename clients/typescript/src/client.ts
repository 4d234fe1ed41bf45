/** The entry point of the SDK. */

import { hexToBytes } from "@noble/hashes/utils.js";
import { raceTimeout, sleep } from "./async.js";
import { Delegation } from "./delegation.js";
import { createInvalidError, hasCode, LeaseholdError, RefusedError } from "./errors.js";
import { Handle, type HandleOptions } from "./handle.js";
import { Ledger, retryUntilAnswered } from "./ledger.js";
import { BLOCK_TIME_MS, checkKeys, checkSlot, countBlocks } from "./limits.js";
import { Records } from "./records.js";
import { Signer } from "./signing.js";
import { Supervisor } from "./supervisor.js";
import { Transaction } from "./transaction.js";
import type { LeaseInfo, OutcomeEntry, Receipt } from "./wire/ledger.js";
import { Reader } from "./wire/postcard.js";
import {
  token as tokenCodec,
  type Assignment,
  type DelegationInfo,
  type Token,
} from "./wire/types.js";

const PAGE_SIZE = 1000;

export interface ClientOptions {
  chainId: string;
  /** The base URL of each ledger node's HTTP API: the voters by index, then the replicas. */
  ledgerUrls: readonly string[];
  /** The contents of a `.key` file. Without it the client can read, and join with a token. */
  key?: string;
  /** Limits a ledger request with its retries, and the opening of a handle. 30 s by default. */
  timeoutMs?: number;
  createSocket?: (url: string) => WebSocket;
}

export interface DelegateOptions extends HandleOptions {
  keys: readonly string[];
  /** Runs atomically with the lock, as entry fees do. It may name only `keys`. */
  transaction?: Transaction;
  /** The executor that must take the delegation. The least loaded by default. */
  executor?: string;
  /** 30 minutes by default. */
  durationMs?: number;
  /** 1 s by default. */
  checkpointIntervalMs?: number;
  /** From 1 to 8: that many times the checkpoint rate when the ledger is overloaded. */
  weight?: number;
}

/** What one block changed within a watch's filter. */
export interface WatchBlock {
  height: number;
  records: Records;
  delegations: readonly DelegationInfo[];
}

export class Client {
  readonly #ledger: Ledger;
  readonly #supervisor: Supervisor;
  /** Releases the slots of a page that unloads, so that a reload uses no slot epoch. */
  readonly #handlePageHide = ({ persisted }: PageTransitionEvent): void => {
    if (!persisted) this.close();
  };

  constructor({
    chainId,
    ledgerUrls,
    key,
    timeoutMs = 30_000,
    createSocket = (url) => new WebSocket(url),
  }: ClientOptions) {
    const transport = { chainId: chainId.toLowerCase(), createSocket };
    const executorScheme = ledgerUrls[0]?.startsWith("https:") ? "wss" : "ws";
    this.#ledger = new Ledger(transport, ledgerUrls, timeoutMs);
    this.#supervisor = new Supervisor(
      this.#ledger,
      transport,
      executorScheme,
      key === undefined ? undefined : new Signer(chainId, key),
    );
    if ("addEventListener" in globalThis) addEventListener("pagehide", this.#handlePageHide);
  }

  /** Reads `keys` at one height. The read is linearizable unless `minHeight` is set. */
  async read(
    keys: readonly string[],
    { minHeight }: { minHeight?: number } = {},
  ): Promise<Records> {
    checkKeys(keys);
    const { height, answer } = await this.#ledger.query(
      { type: "records", value: keys },
      { minHeight },
    );
    return new Records(height, keys, answer);
  }

  /** Yields the records with `prefix` in key order. Each page is read at its own height. */
  async *listRecords(prefix: string): AsyncGenerator<Records> {
    for (let after: string | null = null; ;) {
      const value: { prefix: string; after: string | null; limit: number } = {
        prefix,
        after,
        limit: PAGE_SIZE,
      };
      const { height, answer } = await this.#ledger.query({ type: "listing", value });
      yield new Records(height, answer.keys, answer.records);
      if (!answer.hasMore) return;
      after = answer.keys.at(-1) ?? after;
    }
  }

  /** Writes atomically and waits for finality. Returns the version of the changed records. */
  async write(transaction: Transaction): Promise<string> {
    const value = transaction.encodeWithKeys();
    checkKeys(value.keys);
    const { height, index } = await this.#supervisor.submit({ type: "write", value });
    return `${String(height)}.${String(index)}`;
  }

  /**
   * Reads `keys`, and writes what `change` adds to a transaction that is guarded by their versions.
   * If one of them changed in between, it reads and calls `change` again. Throw to write nothing.
   */
  async update(
    keys: readonly string[],
    change: (records: Records, transaction: Transaction) => unknown,
  ): Promise<string> {
    const deadline = performance.now() + this.#ledger.timeoutMs;
    for (;;) {
      const records = await this.read(keys);
      const transaction = new Transaction().expectUnchanged(records);
      await change(records, transaction);
      try {
        return await this.write(transaction);
      } catch (error) {
        const refusal = error instanceof RefusedError ? error.refusal : undefined;
        const isConflict =
          refusal?.type === "operation_failed" && refusal.value.operationIndex < keys.length;
        if (!isConflict || performance.now() > deadline) throw error;
      }
      await sleep(Math.random() * BLOCK_TIME_MS);
    }
  }

  /** Determines the outcome of an `OutcomeUnknownError`: its receipt, or null for no effect. */
  resolveTransaction({
    transactionId,
    validUntilHeight,
  }: {
    transactionId: string;
    validUntilHeight: number;
  }): Promise<Receipt | null> {
    return this.#ledger.resolveTransaction(transactionId, validUntilHeight);
  }

  /** Waits until no delegation locks any of `keys`, and returns their values. */
  async waitUntilWritable(
    keys: readonly string[],
    timeoutMs = this.#ledger.timeoutMs,
  ): Promise<Records> {
    const deadline = performance.now() + timeoutMs;
    for (
      let records = await this.read(keys);
      ;
      records = await this.read(keys, { minHeight: records.height + 1 })
    ) {
      const [lock] = keys.flatMap((key) => {
        const delegation = records.getDelegation(key)?.number;
        return delegation === undefined ? [] : [{ key, delegation }];
      });
      if (!lock) return records;
      if (performance.now() > deadline) throw new RefusedError({ type: "delegated", value: lock });
    }
  }

  /** Yields every block after `afterHeight`, or from now on. Throws `gap` rather than skip one. */
  async *watch(
    filter: { prefix: string } | { delegation: number },
    afterHeight?: number,
  ): AsyncGenerator<WatchBlock> {
    const blocks = this.#ledger.watch(
      "prefix" in filter
        ? { type: "prefix", value: filter.prefix }
        : { type: "delegation", value: filter.delegation },
      afterHeight ?? (await this.getHeight()),
    );
    for await (const { height, keys, records, delegations } of blocks)
      yield { height, records: new Records(height, keys, records), delegations };
  }

  /** Yields each name's one outcome after `afterCursor`, of one owner's ID or of all owners. */
  async *followOutcomes(
    afterCursor = 0,
    owner: number | null = null,
  ): AsyncGenerator<OutcomeEntry, never> {
    for (let minHeight = await this.getHeight(); ;) {
      const value = { owner, afterCursor, limit: PAGE_SIZE };
      const { height, answer } = await retryUntilAnswered(() =>
        this.#ledger.query({ type: "outcomes", value }, { minHeight }),
      );
      yield* answer.entries;
      minHeight = answer.nextCursor === afterCursor ? height + 1 : height;
      afterCursor = answer.nextCursor;
    }
  }

  /** Locks the keys and opens a handle. It is idempotent on `name`, so a retry charges no fee. */
  async delegate(name: string, options: DelegateOptions): Promise<Delegation> {
    const {
      keys,
      transaction = new Transaction(),
      executor = null,
      durationMs = 30 * 60_000,
      checkpointIntervalMs = 1000,
      weight = 1,
    } = options;
    checkKeys(keys);
    checkSlot(options.slot ?? 0);
    const operations = transaction.encodeOperations((key) => {
      if (!keys.includes(key))
        throw createInvalidError(`key ${JSON.stringify(key)} is not one of the delegation's keys`);
      return keys.indexOf(key);
    });
    const placement = { executor, isRequired: executor !== null, avoid: [] };
    const value = {
      name,
      keys,
      operations,
      placement,
      durationBlocks: countBlocks(durationMs),
      checkpointIntervalMs,
      weight,
    };
    const { effect } = await this.#supervisor.submit({ type: "delegate", value });
    if (effect.type !== "delegated")
      throw createInvalidError(`the ledger answered a delegation with ${effect.type}`);
    const { assignment, isNew } = effect.value;
    return this.#openHandle(assignment, options).catch((error: unknown) => {
      if (!isNew || !(error instanceof RefusedError)) throw error;
      // A refusal would claim that nothing is locked and that `transaction` did not run.
      throw new LeaseholdError(
        "outcome_unknown",
        `delegation ${String(assignment.number)} was granted, but the call did not complete: ${error.message}`,
      );
    });
  }

  /** Opens a handle on one of this key's delegations, and fences the slot's previous holder. */
  async attach(nameOrNumber: string | number, options: HandleOptions = {}): Promise<Delegation> {
    this.#supervisor.getSigner();
    return this.#openHandle((await this.getDelegation(nameOrNumber)).assignment, options);
  }

  /** Opens a handle with a token from `issueToken` or `issueObserverToken`. It needs no key. */
  async join(
    token: string,
    options: Pick<HandleOptions, "subscribe" | "bufferBytes"> = {},
  ): Promise<Delegation> {
    const { encoding, access } = decodeToken(token);
    if (access.type === "owner") throw createInvalidError("the token names no delegation");
    const { origin } = access.value;
    const { assignment } = await this.getDelegation(origin).catch(async (error: unknown) => {
      if (!hasCode(error, "not_found")) throw error;
      // The ledger forgets the origin 24 hours after its end, while a successor may be active.
      const { answer } = await this.#ledger.query({ type: "delegationByOrigin", value: origin });
      if (!answer[0]) throw error;
      return answer[0];
    });
    return this.#openHandle(
      assignment,
      { ...options, slot: access.type === "writer" ? access.value.slot : null },
      encoding,
    );
  }

  /** Returns the delegation with this number, or this key's latest with this name. */
  async getDelegation(nameOrNumber: string | number): Promise<DelegationInfo> {
    const { answer } = await this.#ledger.query(
      typeof nameOrNumber === "number"
        ? { type: "delegations", value: { numbers: [nameOrNumber], withKeys: true } }
        : {
            type: "delegationByName",
            value: { owner: await this.getOwnerId(), name: nameOrNumber },
          },
    );
    if (!answer[0])
      throw new RefusedError({
        type: "not_found",
        value: `delegation ${JSON.stringify(nameOrNumber)}`,
      });
    return answer[0];
  }

  /** Returns this key's active and resumable delegations. */
  async listDelegations(): Promise<DelegationInfo[]> {
    const owner = await this.getOwnerId();
    for (const delegations: DelegationInfo[] = []; ;) {
      const after = delegations.at(-1)?.assignment.number ?? null;
      const { answer } = await this.#ledger.query({
        type: "delegationPage",
        value: { owner, after, limit: PAGE_SIZE },
      });
      delegations.push(...answer.delegations);
      if (!answer.hasMore) return delegations;
    }
  }

  async listLeases(): Promise<readonly LeaseInfo[]> {
    return (await this.#ledger.query({ type: "leases", value: null })).answer;
  }

  /** Returns the ID of the principal that has this client's key. */
  async getOwnerId(): Promise<number> {
    const { publicKey } = this.#supervisor.getSigner();
    const [principal] = (await this.#ledger.query({ type: "principals", value: publicKey })).answer;
    if (!principal)
      throw new RefusedError({
        type: "unauthorized",
        value: `key ${publicKey} belongs to no principal`,
      });
    return principal.id;
  }

  async getHeight(): Promise<number> {
    return (await this.#ledger.query({ type: "parameters", value: null })).height;
  }

  /** Closes every handle and connection. Uncommitted transactions fail with `outcome_unknown`. */
  close(): void {
    if ("removeEventListener" in globalThis) removeEventListener("pagehide", this.#handlePageHide);
    this.#supervisor.close();
  }

  async #openHandle(
    assignment: Assignment,
    options: HandleOptions,
    token?: Uint8Array,
  ): Promise<Delegation> {
    checkSlot(options.slot ?? 0);
    const handle = new Handle(this.#supervisor, assignment, options, token);
    const snapshot = await raceTimeout(handle.opened.promise, this.#ledger.timeoutMs);
    if (snapshot) return new Delegation(handle, snapshot);
    handle.close();
    // The delegation exists and the open may yet fence a holder, so this is not a refusal.
    throw new LeaseholdError(
      "outcome_unknown",
      `delegation ${String(assignment.number)} exists, but its executor did not answer; repeat the call to open it`,
    );
  }
}

function decodeToken(token: string): { encoding: Uint8Array; access: Token["access"] } {
  try {
    const encoding = hexToBytes(token);
    return { encoding, access: tokenCodec.read(new Reader(encoding)).access };
  } catch {
    throw new RefusedError({
      type: "malformed",
      value: "the token is not the hexadecimal text of a Leasehold token",
    });
  }
}
