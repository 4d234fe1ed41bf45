/**
 * Matches on the example program `tally`, which appends each one-byte input to its first record and
 * replies with that record's length. The owner and a player send distinct bytes, so the record is the
 * order of the calls. The player also sends what its token does not allow.
 */
import { readFile } from "node:fs/promises";
import { Transaction } from "@leasehold/client";
import { endName, RECOVERY_TERMS, startName } from "./names.js";
import { createRandom, ignoreRefusal, sleep, waitUntil } from "./support.js";
import { KEY_PREFIX } from "./table.js";

const MODULE_URL = new URL("../../../examples/assemblyscript/tally.wasm", import.meta.url);
const CALLS_PER_WRITER = 100;

/** The player's token allows calls, and transfers from offset 0 of `wallet` to offset 0 of `pool`. */
const FORBIDDEN_REQUESTS = {
  add: (handle, { wallet }) => handle.apply(new Transaction().add(wallet, 1)),
  put: (handle, { votes }) => handle.apply(new Transaction().put(votes, "")),
  patch: (handle, { wallet }) => handle.apply(new Transaction().patch(wallet, 0, "x")),
  delete: (handle, { pool }) => handle.apply(new Transaction().delete(pool)),
  release: (handle, { wallet }) => handle.apply(new Transaction().release(wallet)),
  reverse_transfer: (handle, { wallet, pool }) =>
    handle.apply(new Transaction().transfer(pool, wallet, 1)),
  transfer_then_add: (handle, { wallet, pool }) =>
    handle.apply(new Transaction().transfer(wallet, pool, 1).add(wallet, 1)),
  credit: (handle, { wallet, pool }) => handle.apply(new Transaction().credit(wallet, pool, 1)),
  finish: (handle) => handle.finish(),
};

async function sendCall({ recordEvent }, name, handle, vote) {
  const call = { name, vote, start: performance.now() };
  try {
    handle.acknowledgeRollback();
    const { delegation, reply, committed } = await handle.call(Uint8Array.of(vote));
    Object.assign(call, {
      appliedAt: performance.now(),
      delegation,
      reply: reply && Buffer.from(reply).toString(),
    });
    await committed;
    recordEvent("call", { ...call, code: "committed" });
  } catch (error) {
    recordEvent("call", { ...call, code: error.code, message: error.message });
  }
}

async function sendForbiddenRequest({ recordEvent }, name, handle, keys, request) {
  try {
    await FORBIDDEN_REQUESTS[request](handle, keys);
    recordEvent("forbidden_request", { name, request, code: "applied" });
  } catch (error) {
    ignoreRefusal(error);
    recordEvent("forbidden_request", { name, request, code: error.code });
  }
}

async function playMatch(context, name, owner, keys, random) {
  const rules = [{ allow: "transfer", keys: [keys.wallet], to: [keys.pool] }];
  const token = owner.issueToken(1, { mayCall: true, rules });
  const player = await context.playerClient.join(token).catch(ignoreRefusal);
  const pending = [];
  for (let index = 0; index < CALLS_PER_WRITER && !context.isStopping; index++) {
    pending.push(sendCall(context, name, owner, index));
    if (player) pending.push(sendCall(context, name, player, CALLS_PER_WRITER + index));
    if (player && index % 4 === 0) {
      const request = random.pick(Object.keys(FORBIDDEN_REQUESTS));
      pending.push(sendForbiddenRequest(context, name, player, keys, request));
    }
    await sleep(100);
  }
  await Promise.race([Promise.all(pending), sleep(30000)]);
  await endName(context, name, keys.wallet);
  await Promise.all(pending);
  [owner, player].forEach((handle) => handle?.close());
}

/** Ends once `context.isStopping` is set and every call has its outcome. */
export async function runPrograms(context, workerIndex) {
  const { client, recordEvent } = context;
  const random = createRandom(`${context.seed}/programs/${workerIndex}`);
  const module = await readFile(MODULE_URL);
  const program = await waitUntil("the deployment", 180000, () => client.deployProgram(module));
  for (let round = 0; !context.isStopping; round++) {
    const name = `program/${workerIndex}/${round}`;
    const keyNames = ["votes", "wallet", "pool"];
    const keys = Object.fromEntries(keyNames.map((key) => [key, `${KEY_PREFIX}${name}/${key}`]));
    const owner = await startName(client, name, {
      ...{ keys: Object.values(keys), program, tickMs: 50, autoResume: true },
      ...random.pick(RECOVERY_TERMS),
      transaction: new Transaction().add(keys.wallet, 100).add(keys.pool, 100),
    });
    if (!owner) {
      await endName(context, name, keys.wallet);
      continue;
    }
    await playMatch(context, name, owner, keys, random);
    const records = await waitUntil(`a read of ${name}`, 180000, () =>
      client.read(Object.values(keys)),
    );
    recordEvent("votes", {
      ...{ name, votes: [...(records.getValue(keys.votes) ?? [])] },
      balances: [keys.wallet, keys.pool].map((key) => Number(records.getInteger(key))),
    });
  }
}
