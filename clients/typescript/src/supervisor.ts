/** Drives all sessions of a client: reconnects, ledger polls, and batched revokes and resumes. */

import { createBatcher, sleep } from "./async.js";
import type { Transport } from "./connection.js";
import { createInvalidError, hasCode, LeaseholdError } from "./errors.js";
import { ExecutorLink } from "./executor-link.js";
import { retryUntilAnswered, type Ledger, type Submitted } from "./ledger.js";
import { countBlocks, MAX_BATCH_DELEGATIONS } from "./limits.js";
import { Session, type SessionOwner } from "./session.js";
import type { Signer } from "./signing.js";
import type { Body, LeaseInfo } from "./wire/ledger.js";
import type { Assignment, DelegationInfo, Refusal, Token } from "./wire/types.js";

const POLL_INTERVAL_MS = 100;
/** A transaction of this size fits a block of the strict budget. A smaller budget splits it. */
const OWNER_BATCH_SIZE = 256;
const OWNER_TOKEN_VALIDITY_BLOCKS = countBlocks(24 * 3600 * 1000);

interface Registration {
  revokesAutomatically: boolean;
}

export class Supervisor {
  readonly #sessions = new Map<Session, Registration>();
  readonly #links = new Map<number, ExecutorLink>();
  #ownerToken?: { encoding: Uint8Array; renewalHeight: number };
  #isRunning = false;
  #isPollingLedger = false;
  #polledHeight = 0;

  constructor(
    readonly ledger: Ledger,
    private readonly transport: Transport,
    private readonly executorScheme: "ws" | "wss",
    private readonly signer?: Signer,
  ) {}

  getSigner(): Signer {
    if (!this.signer) throw createInvalidError("this request needs a key, and the client has none");
    return this.signer;
  }

  submit(body: Body): Promise<Submitted> {
    return this.ledger.submit(this.getSigner(), body);
  }

  signToken(access: Token["access"], validityMs: number): Uint8Array {
    return this.getSigner().signToken(access, this.ledger.height + countBlocks(validityMs));
  }

  /** Returns the same array until half of the token's validity has passed. */
  getOwnerToken(): Uint8Array {
    const { height } = this.ledger;
    if (!this.#ownerToken || height >= this.#ownerToken.renewalHeight) {
      const encoding = this.getSigner().signToken(
        { type: "owner", value: null },
        height + OWNER_TOKEN_VALIDITY_BLOCKS,
      );
      this.#ownerToken = { encoding, renewalHeight: height + OWNER_TOKEN_VALIDITY_BLOCKS / 2 };
    }
    return this.#ownerToken.encoding;
  }

  /** Returns a delegation's state in a later block than `afterHeight`. Concurrent calls share a query. */
  readonly fetchDelegation = createBatcher(
    MAX_BATCH_DELEGATIONS,
    async (requests: { number: number; afterHeight: number }[]) => {
      const minHeight = Math.max(
        this.ledger.height,
        ...requests.map(({ afterHeight }) => afterHeight + 1),
      );
      const value = { numbers: requests.map(({ number }) => number), withKeys: false };
      const { height, answer } = await retryUntilAnswered(() =>
        this.ledger.query({ type: "delegations", value }, { minHeight }),
      );
      return answer.map((info) => ({ height, info }));
    },
  );

  readonly resumeDelegation = createBatcher(OWNER_BATCH_SIZE, async (assignments: Assignment[]) => {
    const avoid = [...new Set(assignments.map(({ lease }) => lease))];
    return this.#submitForEach(
      assignments.map(({ number }) => number),
      (delegations) => ({
        type: "resume",
        value: { delegations, placement: { executor: null, isRequired: false, avoid } },
      }),
    );
  });

  readonly revokeDelegation = createBatcher(OWNER_BATCH_SIZE, (numbers: number[]) =>
    this.#submitForEach(numbers, (value) => ({ type: "revoke", value })),
  );

  startSession(assignment: Assignment, owner: SessionOwner, registration: Registration): Session {
    const link =
      this.#links.get(assignment.lease) ?? new ExecutorLink(this.transport, assignment.lease);
    this.#links.set(link.lease, link);
    const session = new Session(assignment, link, owner);
    this.#sessions.set(session, registration);
    void session.ended.promise.then(() => this.#sessions.delete(session));
    if (this.ledger.isClosed) session.stop();
    else if (link.url === undefined) void this.#locateExecutor(session).catch(ignoreRefusal);
    else session.poll();
    void this.#runLoop();
    return session;
  }

  close(): void {
    this.ledger.close();
    for (const session of this.#sessions.keys()) session.stop();
    for (const link of this.#links.values()) link.disconnect();
  }

  /** Returns each delegation's refusal, or null. Two handles may name the same delegation. */
  async #submitForEach(
    numbers: number[],
    createBody: (distinct: number[]) => Body,
  ): Promise<(Refusal | null)[]> {
    const distinct = [...new Set(numbers)];
    let effect: Submitted["effect"];
    try {
      ({ effect } = await this.submit(createBody(distinct)));
    } catch (error) {
      if (!hasCode(error, "too_large") || distinct.length === 1) throw error;
      const halves = [numbers.slice(0, numbers.length >> 1), numbers.slice(numbers.length >> 1)];
      return (
        await Promise.all(halves.map((half) => this.#submitForEach(half, createBody)))
      ).flat();
    }
    return numbers.map((number) => {
      if (effect.type === "batch")
        return effect.value.find(({ delegation }) => delegation === number)?.error ?? null;
      const result = effect.type === "resumed" ? effect.value[distinct.indexOf(number)] : undefined;
      return result?.type === "error" ? result.value : null;
    });
  }

  async #runLoop(): Promise<void> {
    if (this.#isRunning) return;
    this.#isRunning = true;
    while (this.#links.size > 0) {
      await sleep(POLL_INTERVAL_MS);
      const usedLinks = new Set([...this.#sessions.keys()].map(({ link }) => link));
      for (const link of this.#links.values()) {
        if (usedLinks.has(link)) link.dropIfSilent();
        else if (this.#links.delete(link.lease)) link.disconnect();
      }
      for (const session of this.#sessions.keys()) session.poll();
      if (this.#isPollingLedger) continue;
      this.#isPollingLedger = true;
      void this.#pollLedger()
        .catch(ignoreRefusal)
        .finally(() => (this.#isPollingLedger = false));
    }
    this.#isRunning = false;
  }

  async #pollLedger(): Promise<void> {
    const sessions = [...this.#sessions.keys()].filter((session) => session.needsLedger);
    await Promise.all(
      sessions.map(async (session) => {
        const { height, info } = await this.fetchDelegation({
          number: session.assignment.number,
          afterHeight: this.#polledHeight,
        });
        this.#polledHeight = height;
        if (!this.#sessions.has(session)) return;
        session.handleInfo(info);
        if (info && !info.end) await this.#checkExecutor(session, info);
      }),
    );
  }

  readonly #fetchLease = createBatcher(
    MAX_BATCH_DELEGATIONS,
    async (assignments: Assignment[]): Promise<(LeaseInfo | undefined)[]> => {
      const minHeight = Math.max(
        this.ledger.height,
        ...assignments.map(({ startHeight }) => startHeight),
      );
      const { answer } = await this.ledger.query(
        { type: "leases", value: [...new Set(assignments.map(({ lease }) => lease))] },
        { minHeight },
      );
      return assignments.map(({ lease }) => answer.find(({ id }) => id === lease));
    },
  );

  async #locateExecutor(session: Session): Promise<LeaseInfo | undefined> {
    const lease = await this.#fetchLease(session.assignment);
    if (lease) session.link.url = `${this.executorScheme}://${lease.address}/`;
    session.poll();
    return lease;
  }

  async #checkExecutor(session: Session, info: DelegationInfo): Promise<void> {
    const { link } = session;
    if (link.url !== undefined && link.isHealthy) return;
    const lease = await this.#locateExecutor(session);
    const isUnreachable = lease && link.observeRenewal(this.ledger.height, lease.renewalHeight);
    const registration = this.#sessions.get(session);
    if (!isUnreachable || !registration?.revokesAutomatically || info.revokeHeight !== null) return;
    registration.revokesAutomatically = false;
    void this.revokeDelegation(session.assignment.number).catch((error: unknown) => {
      registration.revokesAutomatically = !hasCode(error, "unauthorized");
    });
  }
}

/** The next poll repeats a request that the ledger did not answer. */
function ignoreRefusal(error: unknown): void {
  if (!(error instanceof LeaseholdError)) throw error;
}
