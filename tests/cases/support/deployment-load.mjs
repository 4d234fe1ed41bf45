// Matches with every feature, and a checker of acknowledged transactions and of the total of all balances.
import fs from "node:fs";
import { CHECKOUT, Transaction, log, sleep } from "./case.mjs";

export const WALLET_COUNT = 50,
  BALANCE = 1_000_000n;
const chooseWallet = () => `wallet/${Math.floor(Math.random() * WALLET_COUNT)}`;

export class Load {
  matches = new Map();
  counts = {};
  isRunning = true;
  workers = [];

  constructor(client, label) {
    Object.assign(this, { client, label });
  }

  countEvent(name, detail) {
    this.counts[name] = (this.counts[name] ?? 0) + 1;
    if (detail && this.counts[name] <= 3) log(name, detail);
  }

  static async fundWallets(client) {
    const transaction = new Transaction();
    for (let index = 0; index < WALLET_COUNT; index++) transaction.add(`wallet/${index}`, BALANCE);
    await client.write(transaction);
  }

  async start(workerCount, tickCount) {
    this.program = await this.client.deployProgram(
      fs.readFileSync(`${CHECKOUT}/crates/program/examples/race.wasm`),
    );
    for (let index = 0; index < workerCount; index++) {
      this.workers.push(
        (async () => {
          for (let round = 0; this.isRunning && round < 1000; round++) {
            await this.playMatch(index, round, tickCount * (0.3 + Math.random())).catch(
              async (error) => {
                if (this.isRunning)
                  this.countEvent(`match:${error.code}`, `${index}-${round} ${error.message}`);
                await sleep(500);
              },
            );
          }
        })(),
      );
    }
  }

  async playMatch(index, round, tickCount) {
    const name = `match/${this.label}-${index}-${round}`,
      pool = `${name}/t/pool`,
      counter = `${name}/counter`;
    const mode = [
      { autoResume: true },
      { standby: true, autoResume: true },
      { reassign: true, autoResume: true },
      { replay: true },
      { standby: true, reassign: true, autoResume: true },
    ][index % 5];
    const hasProgram = index % 7 === 6 && !mode.replay;
    const options = hasProgram
      ? { keys: [`${name}/runner`], program: this.program, tickMs: 50 }
      : {
          keys: [counter, `${name}/secret/a`],
          temporary: [`${name}/t/`],
          remainders: [{ prefix: `${name}/t/`, target: chooseWallet() }],
          privatePrefixes: [`${name}/secret/`],
          fees: [{ source: chooseWallet(), target: pool, amount: 10 }],
        };
    const handle = await this.client.delegate(name, {
      ...options,
      ...mode,
      checkpointIntervalMs: index % 2 ? 1000 : 20_000,
    });
    const match = { name, counter, mode, handle, applied: 0, committed: 0, sent: 0, hasProgram };
    this.matches.set(name, match);
    let isClosed = false;
    handle.addListener((event) => {
      if (event.type === "rolled_back") {
        this.countEvent("rolled_back", `${name} ${JSON.stringify(mode)}`);
        handle.acknowledgeRollback();
      } else if (event.type === "ended")
        this.countEvent(
          `${event.delegation.end.isReverted ? "reverted" : "returned"}:${event.delegation.end.reason}`,
          event.delegation.end.isReverted &&
            `${name} ${JSON.stringify(mode)} on ${event.delegation.executor}`,
        );
      else if (event.type === "closed") isClosed = true;
      else if (["replayed", "failed_over"].includes(event.type)) this.countEvent(event.type);
    });
    for (let tick = 0; tick < tickCount && this.isRunning && !isClosed; tick++) {
      await sleep(100);
      if (hasProgram) continue;
      match.sent++;
      try {
        const applied = await handle.apply(
          new Transaction().add(counter, 1).put(`${name}/secret/a`, `secret ${tick}`),
        );
        match.applied++;
        this.countEvent("applied");
        applied.committed.then(
          () => match.committed++,
          (error) =>
            this.isRunning && this.countEvent(`commit:${error.code}`, `${name} ${error.message}`),
        );
      } catch (error) {
        if (this.isRunning) this.countEvent(`apply:${error.code}`, `${name} ${error.message}`);
      }
      if (tick % 15 === 7 && tick < 900 && !mode.replay) {
        handle
          .addKeys([`${name}/player/${tick}`], {
            fees: [{ source: chooseWallet(), target: pool, amount: 3 }],
          })
          .then(
            () => this.countEvent("joined"),
            (error) => this.isRunning && this.countEvent(`join:${error.code}`),
          );
      }
    }
    if (!this.isRunning) return;
    await handle.finish(
      hasProgram ? new Transaction() : new Transaction().credit(pool, chooseWallet(), 7),
      "result",
    );
    this.countEvent("finished");
  }

  stop() {
    this.isRunning = false;
  }
}

/** `records` are those of `leasehold list --integer --json`. */
export function sumBalances(records) {
  const balances = records.filter(({ key }) => key.startsWith("wallet/") || key.endsWith("/pool"));
  return balances.reduce(
    (sum, record) => sum + BigInt(record.integer ?? 0) + BigInt(record.held_credit ?? 0),
    0n,
  );
}

/** Returns the matches whose counter on the ledger is outside the range from `applied` to `sent`. */
export function listLostTransactions(load, records) {
  const counters = new Map(records.map((record) => [record.key, Number(record.integer ?? 0)]));
  return [...load.matches.values()]
    .map(({ name, applied, sent, counter }) => ({
      name,
      applied,
      sent,
      stored: counters.get(counter) ?? 0,
    }))
    .filter(({ applied, sent, stored }) => stored < applied || stored > sent);
}
