/** The features that `leasehold bench` does not use, through the TypeScript SDK, on short-lived connections. */
import { Transaction, pollUntil, sleep } from "../cases/support/case.mjs";
import { assembleCountingProgram } from "../cases/support/counting-program.mjs";

const LANE_COUNT = 30;
const WALLETS = Array.from({ length: 200 }, (_, index) => `soak/wallet/${index}`);
const INITIAL_BALANCE = 1_000_000n;
const FEE = 10;
const TICK_COUNT = 60;
const TICK_MS = 200;
/** Enough for the recordings to fill the archives' memtables and caches in the first third of the run. */
const VALUE_BYTES = 12_000;
/** Matches whose names share a prefix, which is retired when the next but one begins. */
const SEASON_MATCH_COUNT = 200;
const ACTIVITIES = [
  ...["finishes", "abandons", "late_fees", "calls", "program_replacements", "presence_events"],
  ...["messages", "spectator_updates", "delayed_updates", "recorded_frames", "watched_blocks"],
  ...["feed_changes", "history_changes", "outcomes", "retirements"],
];

const pickWallet = () => WALLETS[Math.floor(Math.random() * WALLETS.length)];

export class MatchLoad {
  /** The successes of each activity so far. */
  counts = Object.fromEntries(ACTIVITIES.map((name) => [name, 0]));
  /** By error code. Faults cause them, so they are only reported. */
  errorCounts = {};
  #isRunning = true;
  #startedCount = 0;
  #lanes = [];
  /** Each follows the feed under its prefix, and keeps the wallets' versions. */
  #mirrors = ["", "soak/wallet/"].map((prefix) => ({ prefix, versions: new Map() }));
  #cluster;
  #client;
  #programs;

  static async start(cluster) {
    const load = new MatchLoad();
    const client = await cluster.connect();
    const funding = new Transaction();
    for (const wallet of WALLETS) funding.add(wallet, INITIAL_BALANCE);
    await client.write(funding);
    const deployProgram = (upgrade) => client.deployProgram(assembleCountingProgram(upgrade));
    load.#programs = [await deployProgram("none"), await deployProgram("count")];
    [load.#cluster, load.#client] = [cluster, client];
    for (let index = 0; index < LANE_COUNT; index++) {
      const offset = sleep((index * TICK_COUNT * TICK_MS) / LANE_COUNT);
      load.#lanes.push(offset.then(() => load.#repeatStep(() => load.#playMatch())));
    }
    for (const mirror of load.#mirrors) load.#repeatStep(() => load.#followChanges(mirror));
    load.#repeatStep(() => load.#countItems("outcomes", client.followOutcomes()));
    return load;
  }

  /** Ends the matches, and returns the violations: a changed total of the balances, or a wrong mirror. */
  async stop() {
    this.#isRunning = false;
    await Promise.all(this.#lanes);
    let total = 0n;
    for await (const page of this.#client.listRecords("soak/"))
      for (const key of page.keys.filter((key) => /\/(wallet\/\d+|pool)$/.test(key)))
        total += (page.getInteger(key) ?? 0n) + page.getHeldCredit(key);
    const createdAmount = total - INITIAL_BALANCE * BigInt(WALLETS.length);
    const violations = createdAmount === 0n ? [] : [`the balances changed by ${createdAmount}`];
    for (const { prefix, versions } of this.#mirrors) {
      const isCurrent = async () => {
        const records = await this.#client.read(WALLETS);
        return WALLETS.every((key) => versions.get(key) === records.getVersion(key));
      };
      if (!(await pollUntil(30_000, isCurrent, { intervalMs: 500 })))
        violations.push(`the mirror of the prefix "${prefix}" differs from the ledger`);
    }
    return violations;
  }

  async #followChanges(mirror) {
    for await (const batch of this.#client.followChanges(mirror.prefix, mirror.height)) {
      for (const { key, version } of batch.changes)
        if (key.startsWith("soak/wallet/")) mirror.versions.set(key, version);
      mirror.height = batch.height;
      this.counts.feed_changes += batch.changes.length;
    }
  }

  #countError = (error) => {
    if (!error.code) throw error;
    this.errorCounts[error.code] = (this.errorCounts[error.code] ?? 0) + 1;
  };

  async #repeatStep(runStep) {
    while (this.#isRunning) await runStep().catch((error) => sleep(500, this.#countError(error)));
  }

  async #countItems(activity, items, maxCount = Infinity) {
    let count = 0;
    try {
      for (; count < maxCount && !(await items.next()).done; count++) this.counts[activity]++;
    } finally {
      await items.return();
    }
  }

  /** Joins with a new client, which it appends to `clients`, and counts the events that `activities` names by type. */
  async #joinMatch(clients, token, activities) {
    clients.push(this.#cluster.createClient({ key: undefined }));
    const handle = await clients.at(-1).join(token, { subscribe: true });
    handle.addListener(({ type }) => type in activities && this.counts[activities[type]]++);
    return handle;
  }

  async #playMatch() {
    const number = this.#startedCount++;
    const season = Math.floor(number / SEASON_MATCH_COUNT);
    if (number % SEASON_MATCH_COUNT === 0 && season >= 2) {
      await this.#client.retireNames(`season-${season - 2}/`);
      this.counts.retirements++;
    }
    const [name, prefix] = [`season-${season}/${number}`, `soak/match/${number}/`];
    const game = await this.#client.delegate(name, {
      keys: [`${prefix}state`, `${prefix}pool`],
      temporary: [prefix],
      privatePrefixes: [`${prefix}state`],
      remainders: [{ prefix: `${prefix}pool`, target: pickWallet() }],
      transaction: new Transaction().put(`${prefix}state`, new Uint8Array(16)),
      fees: [{ source: pickWallet(), target: `${prefix}pool`, amount: FEE }],
      ...(number % 2 === 0 && { program: this.#programs[0], tickMs: TICK_MS }),
      standby: number % 4 !== 3,
      autoResume: true,
      record: true,
      durationMs: 120_000,
    });
    const clients = [];
    try {
      await this.#playTicks(game, number, prefix, clients);
      if (number % 10 === 9) {
        await game.revoke();
        await game.abandon();
        this.counts.abandons++;
      } else {
        await game.finish(new Transaction().credit(`${prefix}pool`, pickWallet(), FEE));
        this.counts.finishes++;
      }
    } finally {
      game.close();
      for (const client of clients) client.close();
    }
    await this.#countItems("recorded_frames", this.#client.readRecording(name));
    await this.#countItems("history_changes", this.#client.readHistory(pickWallet()), 20);
  }

  async #playTicks(game, number, prefix, clients) {
    const hasProgram = number % 2 === 0;
    const joinPlayer = (slot) =>
      this.#joinMatch(
        clients,
        game.issueToken(slot, { mayCall: hasProgram, maySend: true, mayReadPrivate: true }),
        {
          presence: "presence_events",
          message: "messages",
        },
      );
    const observeMatch = (activity, options) =>
      this.#joinMatch(clients, game.issueObserverToken({ ...options, mayReadPrivate: true }), {
        update: activity,
      });
    const [player, leaver] = await Promise.all([joinPlayer(1), joinPlayer(2)]);
    const replaceLeaver = async () => {
      await leaver.close();
      await game.resetSlot(2);
      await joinPlayer(2);
    };
    const hostVisitor = async () => {
      const key = `soak/visitor/${number % 1000}`;
      const fees = [{ source: pickWallet(), target: `${prefix}pool`, amount: FEE }];
      await game.addKeys([key], { fees });
      this.counts.late_fees++;
      await game.releaseKeys([key]);
    };
    const replaceProgram = async () => {
      await game.replaceProgram(this.#programs[1]);
      this.counts.program_replacements++;
    };
    const watch = this.#client.watch({ delegation: game.number });
    const tasks = [
      observeMatch("spectator_updates"),
      observeMatch("delayed_updates", { delayMs: 3000 }),
      this.#countItems("watched_blocks", watch, 10),
      sleep(2000).then(hostVisitor),
      sleep(4000).then(replaceLeaver),
      ...(hasProgram ? [sleep(6000).then(replaceProgram)] : []),
    ].map((task) => task.catch(this.#countError));
    for (let tick = 0; tick < TICK_COUNT; tick++, await sleep(TICK_MS)) {
      const value = crypto.getRandomValues(new Uint8Array(VALUE_BYTES));
      const request = hasProgram
        ? player.call(value).then(() => this.counts.calls++)
        : game.apply(new Transaction().put(`${prefix}unit/${tick % 2}`, value));
      await request.catch(this.#countError);
      player.sendMessage(value.subarray(0, 200)).catch(this.#countError);
    }
    await Promise.all(tasks);
  }
}
