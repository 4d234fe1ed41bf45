/**
 * Short-lived holders of a writer slot: each opens it, sends one transaction and closes. An SDK
 * holder adds 1 to its own byte of one record. A command cannot add, so it puts its own record, and
 * a duplicate shows in the delegation's sequence.
 */
import { Transaction } from "@leasehold/client";
import { endName, RECOVERY_TERMS } from "./names.js";
import { createRandom, ignoreRefusal, sleep, waitUntil } from "./support.js";
import { KEY_PREFIX } from "./table.js";

const SDK_HOLDER_COUNT = 1280; // More than a delegation has slot epochs.
const COMMAND_COUNT = 96;
const COMMAND_SLOT = 63;

/** One name, from `delegate` until its holders are used up or it has ended. */
class HolderRound {
  #pending = [];
  #nextSdkIndex = 0;
  #nextCommandIndex = 0;
  #hasEnded = false;

  constructor(context, roundIndex, random) {
    Object.assign(this, { context, random, client: context.holderClient });
    this.name = `${KEY_PREFIX}holders-${roundIndex}/0`;
    this.countsKey = `${this.name}/counts`;
    this.commandKeys = Array.from({ length: COMMAND_COUNT }, (_, index) => `${this.name}/${index}`);
  }

  async run() {
    const { client, name } = this;
    const keys = [this.countsKey, ...this.commandKeys];
    const transaction = new Transaction().put(this.countsKey, new Uint8Array(SDK_HOLDER_COUNT));
    const options = { keys, transaction, slot: null, ...this.random.pick(RECOVERY_TERMS) };
    await waitUntil(`the delegation ${name}`, 180000, async () => {
      const request = client.delegate(name, options);
      (await request.catch(ignoreRefusal))?.close();
      return client.getDelegation(name);
    });
    await Promise.all([
      ...[1, 2, 3, 4].map((slot) => this.#repeatHolder(10, () => this.#applyOverSdk(slot, true))),
      this.#repeatHolder(700, () =>
        this.#applyOverSdk(COMMAND_SLOT, this.random.pick([true, false])),
      ),
      ...[0, 1, 2].map(() => this.#repeatHolder(300, () => this.#applyOverCommandLine())),
    ]);
    await endName(this.context, name, this.countsKey);
    await Promise.all(this.#pending);
    const { values } = await waitUntil(`a read of ${name}`, 180000, () => client.read(keys));
    const counts = [...values[0], ...values.slice(1).map((value) => Number(value !== null))];
    this.context.recordEvent("holder_counts", { name, counts });
  }

  async #repeatHolder(intervalMs, runHolder) {
    while (!this.context.isStopping && !this.#hasEnded && this.#nextSdkIndex < SDK_HOLDER_COUNT) {
      await runHolder();
      await sleep(intervalMs * Math.max(1, 24 / this.context.tableCount));
    }
  }

  async #applyOverSdk(slot, waitsForAcknowledgement) {
    const index = this.#nextSdkIndex++;
    const holder = { name: this.name, source: "sdk", slot, index, waitsForAcknowledgement };
    const recordResult = (code, message) =>
      this.context.recordEvent("holder", { ...holder, code, message });
    const recordError = (error) => {
      ignoreRefusal(error);
      recordResult(error.code, error.message);
    };
    let handle;
    try {
      handle = await this.client.attach(this.name, { slot });
    } catch (error) {
      this.#hasEnded ||= error.code === "stale_delegation";
      // No transaction was sent, so even `outcome_unknown` means that none takes effect.
      return error.code === "outcome_unknown" ? recordResult("not_opened") : recordError(error);
    }
    const amount = 1n << BigInt(8 * (index % 8));
    const applied = handle.apply(
      new Transaction().add(this.countsKey, amount, index - (index % 8)),
    );
    const committed = applied.then((acknowledgement) => acknowledgement.committed);
    this.#pending.push(committed.then(() => recordResult("committed"), recordError));
    if (waitsForAcknowledgement) await applied.catch(ignoreRefusal);
    handle.close();
  }

  async #applyOverCommandLine() {
    const info = await this.client.getDelegation(this.name).catch(ignoreRefusal);
    if (!info || this.#nextCommandIndex === COMMAND_COUNT) return;
    const commandIndex = this.#nextCommandIndex++;
    const { cluster, profile, recordEvent } = this.context;
    const output = await cluster
      .runCommand(
        ...[
          "apply",
          String(info.assignment.number),
          "--put",
          `${this.commandKeys[commandIndex]}=1`,
        ],
        ...["--wait", this.random.pick(["applied", "applied", "committed"])],
        ...["--timeout", this.random.pick(["2s", "30s"]), "--json", "--profile", profile],
      )
      .catch((error) => error.stdout);
    const { state, delegation, sequence, error } = JSON.parse(output);
    recordEvent("holder", {
      ...{ name: this.name, source: "cli", index: SDK_HOLDER_COUNT + commandIndex },
      ...{ code: state ?? error.code, delegation, sequence, message: error?.message },
    });
  }
}

/** Ends once `context.isStopping` is set and every holder has its result. */
export async function runSlotHolders(context) {
  const random = createRandom(`${context.seed}/holders`);
  for (let roundIndex = 0; !context.isStopping; roundIndex++) {
    await new HolderRound(context, roundIndex, random).run();
  }
}
