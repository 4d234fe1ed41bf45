// No error tells another principal whether a private record is present.
// Trigger: a write that exceeds the signer's quota also puts a private key of a resumable match. With --control, it deletes that key.
import { Transaction, createVerdict, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const owner = await cluster.connect();
  const rival = await cluster.createPrincipal("rival", "write:hand/", "write:rival/");
  const match = await owner.delegate("match", { prefixes: ["hand/"], privatePrefixes: ["hand/"] });
  const cards = [..."23456789TJQKA"];
  const hand = cards
    .map((card) => [Math.random(), card])
    .sort()
    .slice(0, 3)
    .map(([, card]) => card)
    .sort();
  await match.apply(
    hand.reduce((transaction, card) => transaction.put(`hand/${card}`, "1"), new Transaction()),
  );
  await match.revoke();
  await cluster.runCommand("admin", "quota", "--default", "1MiB");
  const createLargeWrite = (prefix) =>
    [..."012345678"].reduce(
      (it, digit) => it.put(prefix + digit, new Uint8Array(60_000)),
      new Transaction(),
    );
  await rival.write(createLargeWrite("rival/stored/"));
  const cardsByAnswer = new Map();
  for (const card of cards) {
    const transaction = createLargeWrite("rival/refused/");
    const error = await rival
      .write(isControl ? transaction.delete(`hand/${card}`) : transaction.put(`hand/${card}`, ""))
      .catch((it) => it);
    if (!error.code) throw new Error("a write beyond the quota succeeded");
    const answer = error.message.replace(`hand/${card}`, "KEY");
    cardsByAnswer.set(answer, [...(cardsByAnswer.get(answer) ?? []), card]);
  }
  for (const [answer, group] of cardsByAnswer) console.log(`${group}: ${answer}`);
  if (!(await rival.read(["hand/2"])).isPrivate("hand/2"))
    throw new Error("the records are no longer private");
  const inferred = [...cardsByAnswer.values()].find(
    (group) => String(group.sort()) === String(hand),
  );
  return createVerdict(
    inferred
      ? [`refused writes revealed the private keys ${inferred}, and the match is still resumable`]
      : [],
    "quota_exceeded is alike for present and absent private records",
  );
});
