/** Queries, watches and submissions, with failover between the ledger's nodes. */

import { createDeferred, raceTimeout, sleep } from "./async.js";
import type { Transport } from "./connection.js";
import { createInvalidError, hasCode, OutcomeUnknownError, RefusedError } from "./errors.js";
import { LedgerNode, type NodeResponse } from "./ledger-node.js";
import {
  checkLimit,
  MAX_TRANSACTION_BYTES,
  RECEIPT_RETENTION_BLOCKS,
  VOTER_COUNT,
} from "./limits.js";
import type { SignedTransaction, Signer } from "./signing.js";
import type {
  AnswerTo,
  Body,
  Effect,
  Query,
  Receipt,
  WatchFilter,
  WireWatchBlock,
} from "./wire/ledger.js";
import type { Refusal } from "./wire/types.js";

/** The first attempt's timeout. It doubles, so that a large answer on a slow link completes. */
const QUERY_ATTEMPT_MS = 1000;
const SUBMIT_ATTEMPT_MS = 3000;
const RETRY_DELAY_MS = 50;
/** Short, because a copy that got no answer blocks a refusal from being final until it expires. */
const VALIDITY_BLOCKS = 25;
const MAX_HEIGHT_AGE_MS = 2000;
const WATCH_SILENCE_MS = 2000;
/** A watch whose consumer is this far behind pauses, and continues from its height. */
const MAX_QUEUED_BLOCKS = 16;

const NO_ANSWER: Refusal = {
  type: "unavailable",
  value: "no ledger node answered before the timeout",
};

export interface QueryOptions {
  /** Reads a node's local state once it has this height, instead of linearizably. */
  minHeight?: number;
  /** A `performance.now()` time. */
  deadline?: number;
}

export interface Submitted {
  height: number;
  index: number;
  effect: Effect;
}

function isTransient({ type }: Refusal): boolean {
  return type === "unavailable" || type === "not_leader" || type === "overloaded";
}

function getRetryDelay(refusal: Refusal): number {
  const delayMs = refusal.type === "overloaded" ? refusal.value.retryAfterMs : RETRY_DELAY_MS;
  return delayMs * (1 + Math.random() / 2);
}

export class Ledger {
  /** The greatest committed height seen. */
  height = 0;
  isClosed = false;
  readonly #nodes: LedgerNode[];
  #heightTime = -Infinity;
  #readerIndex: number;
  #leaderIndex = 0;

  constructor(
    transport: Transport,
    urls: readonly string[],
    readonly timeoutMs: number,
  ) {
    if (urls.length === 0) throw createInvalidError("the list of ledger URLs is empty");
    this.#nodes = urls.map((url) => new LedgerNode(transport, url));
    this.#readerIndex = Math.floor(Math.random() * urls.length);
  }

  async query<Q extends Query>(
    query: Q,
    { minHeight, deadline = performance.now() + this.timeoutMs }: QueryOptions = {},
  ): Promise<{ height: number; answer: AnswerTo<Q> }> {
    let refusal = NO_ANSWER;
    for (let attempt = 0; performance.now() < deadline; attempt++) {
      const node = this.#chooseReader();
      const timeoutMs =
        QUERY_ATTEMPT_MS * 2 ** Math.min(3, Math.floor(attempt / this.#nodes.length));
      const response = await node.sendRequest(
        (id) => ({ type: "query", value: { id, minHeight: minHeight ?? null, query } }),
        timeoutMs,
      );
      if (response.type === "answer") {
        this.#observeHeight(response.value.height);
        return {
          height: response.value.height,
          answer: response.value.answer.value as AnswerTo<Q>,
        };
      }
      if (response.type === "refused") refusal = response.value.error;
      if (!isTransient(refusal)) break;
      node.avoid();
      if (attempt >= this.#nodes.length - 1) await sleep(getRetryDelay(refusal));
    }
    throw new RefusedError(refusal);
  }

  async getRecentHeight(deadline?: number): Promise<number> {
    if (performance.now() - this.#heightTime > MAX_HEIGHT_AGE_MS)
      await this.query({ type: "parameters", value: null }, { deadline });
    return this.height;
  }

  /** Takes effect at most once: it signs again only when the earlier signature cannot apply. */
  async submit(signer: Signer, body: Body): Promise<Submitted> {
    const deadline = performance.now() + this.timeoutMs;
    for (;;) {
      const signed = signer.signTransaction(
        body,
        (await this.getRecentHeight(deadline)) + VALIDITY_BLOCKS,
      );
      checkLimit("the transaction's size in bytes", signed.encoding.length, MAX_TRANSACTION_BYTES);
      const receipt = await this.#submitSigned(signed, deadline);
      if (receipt?.result.type === "ok") return { ...receipt, effect: receipt.result.value };
      if (receipt) throw new RefusedError(receipt.result.value);
    }
  }

  /** Returns the transaction's receipt, or null once it can no longer take effect. */
  async resolveTransaction(
    id: string,
    validUntilHeight: number,
    deadline = performance.now() + this.timeoutMs,
  ): Promise<Receipt | null> {
    try {
      for (let minHeight = this.height; ;) {
        const { height, answer } = await this.query(
          { type: "receipt", value: id },
          { minHeight, deadline },
        );
        if (answer) return answer;
        if (height >= validUntilHeight + RECEIPT_RETENTION_BLOCKS) break;
        if (height >= validUntilHeight) return null;
        minHeight = height + 1;
      }
    } catch (error) {
      if (!(error instanceof RefusedError)) throw error;
    }
    throw new OutcomeUnknownError(id, validUntilHeight);
  }

  /** Yields every block after `afterHeight`, across nodes, or throws the `gap` error. */
  async *watch(filter: WatchFilter, afterHeight: number): AsyncGenerator<WireWatchBlock, never> {
    for (let gapCount = 0; ;) {
      const node = this.#chooseReader();
      for await (const response of streamWatch(node, filter, afterHeight)) {
        if (response.type === "watchBlock") {
          gapCount = 0;
          afterHeight = response.value.block.height;
          this.#observeHeight(afterHeight);
          yield response.value.block;
          continue;
        }
        const refusal = response.type === "refused" ? response.value.error : NO_ANSWER;
        // A node that restarted retains fewer blocks than its peers.
        const canRetry =
          refusal.type === "gap"
            ? ++gapCount < this.#nodes.length
            : isTransient(refusal) || refusal.type === "slow_consumer";
        if (!canRetry) throw new RefusedError(refusal);
        node.avoid();
        await sleep(getRetryDelay(refusal));
        break;
      }
    }
  }

  close(): void {
    this.isClosed = true;
    for (const node of this.#nodes) node.disconnect();
  }

  /** Returns null if `signed` never takes effect and another signature may. */
  async #submitSigned(signed: SignedTransaction, deadline: number): Promise<Receipt | null> {
    let hasUnansweredCopy = false;
    let refusal = NO_ANSWER;
    while (performance.now() < deadline && !this.isClosed) {
      const index = this.#leaderIndex;
      const response = await this.#getNode(index).sendRequest(
        (id) => ({ type: "submit", value: { id, transaction: signed.encoding } }),
        SUBMIT_ATTEMPT_MS,
      );
      if (response.type === "receipt") {
        this.#observeHeight(response.value.receipt.height);
        return response.value.receipt;
      }
      hasUnansweredCopy ||=
        response.type === "lost" ? response.wasSent : response.type !== "refused";
      refusal = response.type === "refused" ? response.value.error : NO_ANSWER;
      if (!isTransient(refusal)) {
        if (hasUnansweredCopy)
          return this.resolveTransaction(signed.id, signed.validUntilHeight, deadline);
        if (refusal.type !== "expired") break;
        this.#heightTime = -Infinity;
        return null;
      }
      const hint = refusal.type === "not_leader" ? refusal.value : null;
      const hasUsableHint =
        hint !== null && hint !== index && this.#nodes[hint]?.isAvoided === false;
      if (refusal.type !== "overloaded" && this.#leaderIndex === index) {
        this.#leaderIndex =
          hint !== null && hint < this.#nodes.length
            ? hint
            : (index + 1) % Math.min(VOTER_COUNT, this.#nodes.length);
      }
      if (!hasUsableHint)
        await sleep(Math.min(getRetryDelay(refusal), deadline - performance.now()));
    }
    throw hasUnansweredCopy
      ? new OutcomeUnknownError(signed.id, signed.validUntilHeight)
      : new RefusedError(refusal);
  }

  /** Stays on one node while it answers, so that a browser needs one connection. */
  #chooseReader(): LedgerNode {
    for (
      let step = 0;
      step <= this.#nodes.length && this.#getNode(this.#readerIndex).isAvoided;
      step++
    )
      this.#readerIndex++;
    const [firstNode] = this.#nodes;
    if (firstNode?.mismatch && this.#nodes.every((node) => node.mismatch)) throw firstNode.mismatch;
    return this.#getNode(this.#readerIndex);
  }

  #getNode(index: number): LedgerNode {
    if (this.isClosed) throw createInvalidError("the client is closed");
    return this.#nodes[index % this.#nodes.length] as LedgerNode;
  }

  #observeHeight(height: number): void {
    if (height < this.height) return;
    this.height = height;
    this.#heightTime = performance.now();
  }
}

/** Retries `request` for as long as the ledger is unavailable or overloaded. */
export async function retryUntilAnswered<T>(request: () => Promise<T>): Promise<T> {
  for (;;) {
    try {
      return await request();
    } catch (error) {
      if (!hasCode(error, "unavailable", "overloaded", "outcome_unknown")) throw error;
    }
  }
}

/** Yields one node's responses to a watch, until the node is silent or the consumer is behind. */
async function* streamWatch(
  node: LedgerNode,
  filter: WatchFilter,
  afterHeight: number,
): AsyncGenerator<NodeResponse> {
  const queue: (NodeResponse | "paused")[] = [];
  let arrival = createDeferred<true>();
  const stopWatch = node.startRequest(
    (id) => ({ type: "watch", value: { id, filter, afterHeight } }),
    (response) => {
      if (queue.push(response) === MAX_QUEUED_BLOCKS) {
        queue.push("paused");
        stopWatch();
      }
      arrival.resolve(true);
    },
  );
  try {
    for (;;) {
      const response = queue.shift();
      if (response === "paused") return;
      if (response) yield response;
      else if (!(await raceTimeout((arrival = createDeferred()).promise, WATCH_SILENCE_MS))) break;
    }
    node.dropIfSilent(WATCH_SILENCE_MS);
  } finally {
    stopWatch();
  }
}
