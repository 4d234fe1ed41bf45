/**
 * An escrow is one match whose money is in temporary records, with its own wallets, so that one listing
 * returns all of it. Each join is sent three times, and the last player's races with the match's end.
 *
 * | Key | Value |
 * | `wallet/P`, `treasury` | Balances. The treasury funds `pot/0`, and receives the remainders. |
 * | `temporary/pot/fees` | The players' fees |
 * | `temporary/pot/0`, `temporary/pot/1` | The balances that the match moves |
 * | `temporary/unit/N` | Not a balance |
 */
import { Transaction } from "@leasehold/client";
import { endName, isSubscribed, RECOVERY_TERMS, startName, trackFinalKeys } from "./names.js";
import { createRandom, fetchJson, ignoreRefusal, sleep, waitUntil } from "./support.js";
import { INITIAL_BALANCE, KEY_PREFIX } from "./table.js";

export const ESCROW_PLAYERS = [0, 1, 2, 3, 4];
export const JOIN_FEE = 13;
const STEP_COUNT = 30;

async function listEscrow({ cluster, recordEvent }, { name, prefix, random }, isFinal) {
  const { http } = random.pick(cluster.ledgerNodes);
  const page = await fetchJson(`${http}/v1/records/list?prefix=${prefix}`, 2000);
  if (!page) return;
  const entries = page.records.map(({ key, value, held_credit: heldCredit = 0 }) => [
    key.slice(prefix.length),
    Number(Buffer.from(value, "base64").readBigUInt64LE()) + Number(heldCredit),
  ]);
  const amounts = Object.fromEntries(entries);
  return recordEvent("escrow", { name, height: page.height, amounts, isFinal });
}

function createFee(prefix, player) {
  const [source, target] = [`${prefix}wallet/${player}`, `${prefix}temporary/pot/fees`];
  return { source, target, amount: JOIN_FEE };
}

/** Sends one join twice concurrently, and once more afterwards. */
async function joinRepeatedly({ recordEvent }, { name, prefix }, handle, player) {
  const requestId = player % 2 === 0 ? `join-${player}` : undefined;
  const sendJoin = () =>
    handle
      .addKeys([`${prefix}seat/${player}`], { fees: [createFee(prefix, player)], requestId })
      .then(
        () => "ok",
        (error) => error.code,
      );
  const codes = [...(await Promise.all([sendJoin(), sendJoin()])), await sendJoin()];
  recordEvent("escrow_join", { name, player, codes });
}

async function playEscrow(context, escrow, handle) {
  const { prefix, random, ending } = escrow;
  const pending = [];
  const startJoin = (player) => pending.push(joinRepeatedly(context, escrow, handle, player));
  for (let step = 0; step < STEP_COUNT && !context.isStopping; step++) {
    if (step % 10 === 0) startJoin(1 + step / 10);
    const transaction = new Transaction()
      .transfer(`${prefix}temporary/pot/0`, `${prefix}temporary/pot/1`, 1)
      .add(`${prefix}temporary/unit/${step % 4}`, 1);
    handle.acknowledgeRollback();
    pending.push(handle.apply(transaction).catch(ignoreRefusal));
    await sleep(150);
  }
  startJoin(4);
  await sleep(random.pick([0, 0, 100, 400]));
  handle.acknowledgeRollback();
  if (ending === "finish") pending.push(handle.finish().catch(ignoreRefusal));
  if (ending !== "abandon") await Promise.race([Promise.all(pending), sleep(30000)]);
  return pending;
}

async function runEscrow(context, escrow) {
  const { client } = context;
  const { name, prefix, random, ending } = escrow;
  const [treasuryKey, boardKey] = [`${prefix}treasury`, `${prefix}board`];
  const setup = new Transaction().expectAbsent(treasuryKey).add(treasuryKey, INITIAL_BALANCE);
  ESCROW_PLAYERS.forEach((player) => setup.add(`${prefix}wallet/${player}`, INITIAL_BALANCE));
  await waitUntil(`the creation of ${name}`, 180000, async () => {
    await client.write(setup).catch(ignoreRefusal);
    return (await client.read([treasuryKey])).getValue(treasuryKey);
  });
  let hasEnded = false;
  const readEscrow = async () => {
    while (!hasEnded) await Promise.all([listEscrow(context, escrow), sleep(300)]);
  };
  const runMatch = async () => {
    const handle = await startName(client, name, {
      ...{ keys: [boardKey], autoResume: true, ...random.pick(RECOVERY_TERMS) },
      subscribe: isSubscribed(name),
      durationMs: ending === "time_out" ? 4800 : 600000,
      temporary: [`${prefix}temporary/`],
      remainders: [{ prefix: `${prefix}temporary/pot/`, target: treasuryKey }],
      transaction: new Transaction().transfer(treasuryKey, `${prefix}temporary/pot/0`, 1000),
      fees: [createFee(prefix, 0)],
    });
    const recordFinalKeys = handle && trackFinalKeys(context, name, handle);
    const pending = handle ? await playEscrow(context, escrow, handle) : [];
    await endName(context, name, boardKey);
    await Promise.all(pending);
    await recordFinalKeys?.();
    handle?.close();
  };
  await Promise.all([runMatch().finally(() => (hasEnded = true)), readEscrow()]);
  await waitUntil("a final listing", 180000, () => listEscrow(context, escrow, true));
}

/** Ends once `context.isStopping` is set and every match has its outcome. */
export async function runEscrows(context, workerIndex) {
  const random = createRandom(`${context.seed}/escrows/${workerIndex}`);
  for (let round = 0; !context.isStopping; round++) {
    const name = `escrow/${workerIndex}/${round}`;
    const ending = random.pick(["finish", "finish", "abandon", "time_out"]);
    await runEscrow(context, { name, prefix: `${KEY_PREFIX}${name}/`, random, ending });
  }
}
