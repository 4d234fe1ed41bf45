/**
 * Bursts of concurrent `delegate` calls on one client, which the SDK sends in batches. Request `N` creates
 * `wallet/N` and pays a fee from it, so that balance shows how often its operations and its refund ran.
 */
import { Transaction } from "@leasehold/client";
import { endName } from "./names.js";
import { createRandom, fetchJson, ignoreRefusal, sleep, waitUntil } from "./support.js";
import { KEY_PREFIX } from "./table.js";

export const BURST_BALANCE = 100;
export const BURST_FEE = 7;
/** The SDK batches once 64 requests are unanswered. */
const REQUEST_COUNT = 128;
const DURATION_MS = 4800;
/** A `conflicting` request locks the previous request's key. A `duplicate` is sent twice. */
const KINDS = [...Array(6).fill("valid"), "duplicate", "conflicting", "failed_guard", "overdraft"];

/** Repeats the call while its outcome is unknown. */
async function sendRequest({ burstClient, recordEvent }, request) {
  const { name, kind, walletKey, poolKey } = request;
  const transaction = new Transaction().add(walletKey, BURST_BALANCE);
  if (kind === "failed_guard") transaction.expectValue(walletKey, "other");
  const amount = kind === "overdraft" ? BURST_BALANCE + 1 : BURST_FEE;
  const fees = [{ source: walletKey, target: poolKey, amount }];
  const options = { keys: [poolKey], transaction, fees, durationMs: DURATION_MS };
  const result = { codes: [] };
  do {
    try {
      const handle = await burstClient.delegate(name, options);
      result.codes.push("ok");
      result.origin = handle.assignment.origin;
      handle.close();
    } catch (error) {
      ignoreRefusal(error);
      result.codes.push(error.code);
      await sleep(100);
    }
  } while (result.codes.at(-1) === "outcome_unknown");
  recordEvent("burst_request", { ...request, ...result });
}

async function listBurst({ cluster, recordEvent }, burst, random) {
  const path = `/v1/records/list?prefix=${KEY_PREFIX}${burst}/&limit=${2 * REQUEST_COUNT}`;
  const { height, records } = await waitUntil(`a listing of ${burst}`, 180000, () =>
    fetchJson(random.pick(cluster.ledgerNodes).http + path, 2000),
  );
  const entries = records.map(({ key, value }) => [
    key,
    Number(Buffer.from(value, "base64").readBigUInt64LE()),
  ]);
  recordEvent("burst", { burst, height, amounts: Object.fromEntries(entries) });
}

/** Ends once `context.isStopping` is set and every match has its outcome. */
export async function runBursts(context) {
  const random = createRandom(`${context.seed}/bursts`);
  for (let round = 0; !context.isStopping; round++) {
    const burst = `burst/${round}`;
    const requests = Array.from({ length: REQUEST_COUNT }, (_, index) => {
      const kind = random.pick(KINDS);
      const walletKey = `${KEY_PREFIX}${burst}/wallet/${index}`;
      const poolKey = `${KEY_PREFIX}${burst}/pool/${kind === "conflicting" ? index - 1 : index}`;
      return { burst, name: `${burst}/${index}`, kind, walletKey, poolKey };
    });
    const calls = requests.flatMap((r) => (r.kind === "duplicate" ? [r, r] : [r]));
    await Promise.all(calls.map((request) => sendRequest(context, request)));
    await listBurst(context, burst, random);
    await sleep(DURATION_MS + 2000);
    await Promise.all(requests.map(({ name, poolKey }) => endName(context, name, poolKey)));
    await listBurst(context, burst, random);
  }
}
