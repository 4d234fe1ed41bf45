// Records stay private while their match is resumable, whether they are present or absent.
// Another principal with the write permission sends requests that always fail, so nothing is abandoned.
// Trigger: the match is resumable meanwhile. With --control it is active.
import { Transaction, createVerdict, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const owner = await cluster.connect();
  const other = await cluster.createPrincipal("other", "write:hand/");
  const match = await owner.delegate("match", {
    prefixes: ["hand/"],
    privatePrefixes: ["hand/"],
  });
  const cards = [..."23456789TJQKA"].flatMap((rank) => [..."cdhs"].map((suit) => rank + suit));
  const hand = cards
    .map((card) => [Math.random(), card])
    .sort()
    .slice(0, 5)
    .map(([, card]) => card)
    .sort();
  await (
    await match.apply(
      hand.reduce(
        (transaction, card) => transaction.put(`hand/bob/${card}`, "1"),
        new Transaction(),
      ),
    )
  ).committed;
  if (!isControl) await match.revoke();

  const transaction = new Transaction().expectValue("absent", "never");
  const codes = await Promise.all(
    cards.map((card) =>
      other
        .delegate(card, { temporary: [`hand/bob/${card}`], transaction })
        .catch((error) => error.code),
    ),
  );
  if (!isControl) await match.resume();
  console.log(
    `the hidden hand is ${hand}, and the match is ${(await cluster.getJson(`/v1/delegations/${match.number}`)).state}`,
  );
  return createVerdict(
    [...new Set(codes)].flatMap((code) => {
      const group = cards.filter((_, index) => codes[index] === code).sort();
      console.log(`${group.length} cards: ${code}`);
      return String(group) === String(hand)
        ? [`another principal inferred the private keys ${group}, and the match then resumed`]
        : [];
    }),
    "the ledger answers alike for present and absent private records",
  );
});
