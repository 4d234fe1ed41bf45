// No error tells another principal whether a private record is present.
// Trigger: a write that exceeds the signer's quota changes a public key of a resumable match, and credits a private one.
// With --control, it puts the private key instead.
import { randomInt } from "node:crypto";
import { Transaction, createVerdict, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const CARDS = [..."23456789TJQKA"];

function createLargeWrite(prefix) {
  return [..."012345678"].reduce(
    (it, digit) => it.put(prefix + digit, new Uint8Array(60_000)),
    new Transaction(),
  );
}

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const owner = await cluster.connect();
  const rival = await cluster.createPrincipal("rival", "write:hand/", "write:rival/");
  const match = await owner.delegate("match", {
    keys: ["rival/seat"],
    prefixes: ["hand/"],
    privatePrefixes: ["hand/"],
  });
  const hand = new Set();
  while (hand.size < 3) hand.add(CARDS[randomInt(CARDS.length)]);
  await match.apply([...hand].reduce((it, card) => it.add(`hand/${card}`, 1), new Transaction()));
  await match.revoke();
  await cluster.runCommand("admin", "quota", "--default", "1MiB");
  await rival.write(createLargeWrite("rival/stored/").add("rival/coins", 100));

  const cardsByAnswer = new Map();
  for (const card of CARDS) {
    const [key, transaction] = [`hand/${card}`, createLargeWrite("rival/refused/")];
    transaction.put("rival/seat", "1");
    const error = await rival
      .write(isControl ? transaction.put(key, "") : transaction.credit("rival/coins", key, 1))
      .catch((it) => it);
    if (error.code !== "quota_exceeded") throw new Error(`the write's result is ${error}`);
    cardsByAnswer.set(error.message, [...(cardsByAnswer.get(error.message) ?? []), card]);
  }
  for (const [answer, group] of cardsByAnswer) console.log(`${group}: ${answer}`);
  // It fails if a refused write has abandoned the match.
  await match.resume();
  const inferred = [...cardsByAnswer.values()].find(
    (group) => group.length === hand.size && group.every((card) => hand.has(card)),
  );
  return createVerdict(
    inferred
      ? [`refused writes revealed the private keys ${inferred}, and the match has resumed`]
      : [],
    "quota_exceeded is alike for present and absent private records",
  );
});
