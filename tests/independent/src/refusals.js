/**
 * A stream of requests that the ledger must refuse, most of them after part of their work. Each first
 * writes a record under one prefix, which must therefore stay empty on every node.
 */
import { Transaction } from "@leasehold/client";
import { RECOVERY_TERMS } from "./names.js";
import { createRandom, fetchJson, ignoreRefusal, sleep, waitUntil } from "./support.js";
import { KEY_PREFIX } from "./table.js";

const PREFIX = `${KEY_PREFIX}refused/`;
const MAX_PENDING_COUNT = 40;

/** Each returns options of `delegate`. A request without `keys` is a direct write. */
const INVALID_REQUESTS = {
  write_guard: (key, transaction) => ({ transaction: transaction.expectValue(key, "other") }),
  write_overdraft: (key, transaction) => ({ transaction: transaction.credit(`${key}/a`, key, 1) }),
  write_permission: (key, transaction) => ({ transaction: transaction.put(`other/${key}`, "") }),
  delegate_guard: (key, transaction) => ({
    keys: [key],
    transaction: transaction.expectValue(key, "other"),
  }),
  delegate_fee: (key) => ({ keys: [key], fees: [{ source: `${key}/a`, target: key, amount: 1 }] }),
  delegate_region: (key) => ({ keys: [key], region: "absent" }),
  delegate_program: (key) => ({ keys: [key], program: "ab".repeat(32) }),
  delegate_remainder: (key) => ({
    keys: [key],
    temporary: [`${key}/`],
    fees: [{ source: key, target: `${key}/pool`, amount: 1 }],
  }),
};

async function sendInvalidRequest({ otherClient: client, recordEvent }, index, random) {
  const [name, key] = [`refused/${index}`, PREFIX + index];
  const request = random.pick(Object.keys(INVALID_REQUESTS));
  const transaction = new Transaction().add(key, 100);
  const terms = random.pick(RECOVERY_TERMS);
  const options = { transaction, ...terms, ...INVALID_REQUESTS[request](key, transaction) };
  try {
    if (options.keys) (await client.delegate(name, options)).close();
    else await client.write(transaction);
    recordEvent("invalid_request", { name, request, code: "ok" });
  } catch (error) {
    ignoreRefusal(error);
    recordEvent("invalid_request", { name, request, code: error.code });
  }
}

/** Ends once `context.isStopping` is set and every request has its result. */
export async function runRefusals(context) {
  const random = createRandom(`${context.seed}/refusals`);
  const pending = new Set();
  for (let index = 0; !context.isStopping; index++) {
    const request = sendInvalidRequest(context, index, random).then(() => pending.delete(request));
    pending.add(request);
    if (pending.size >= MAX_PENDING_COUNT) await Promise.race(pending);
    await sleep(30);
  }
  await Promise.all(pending);
  for (const { name, http } of context.cluster.ledgerNodes) {
    const url = `${http}/v1/records/list?prefix=${PREFIX}`;
    const { records } = await waitUntil(url, 60000, () => fetchJson(url));
    context.recordEvent("refused_records", { node: name, keys: records.map(({ key }) => key) });
  }
}
