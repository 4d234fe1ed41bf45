// A token's holder must not learn whether a record outside `readable` is present.
// Trigger: a transaction without operations whose preamble names a hidden key twice. With --control, once.
import { Transaction, createVerdict, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { Connection, encodeApply, encodeOpen, encodePreamble } from "../support/wire.mjs";

const PASS_MESSAGE = "the executor answers alike for present and absent hidden records";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const owner = await cluster.connect();
  const match = await owner.delegate("match", {
    prefixes: ["hand/"],
    privatePrefixes: ["hand/"],
    executor: "executor-1",
  });
  const cards = [..."23456789TJQKA"].flatMap((rank) => [..."cdhs"].map((suit) => rank + suit));
  const hand = cards
    .map((card) => [Math.random(), card])
    .sort()
    .slice(0, 5)
    .map(([, card]) => card)
    .sort();
  await match.apply(
    hand.reduce((transaction, card) => transaction.put(`hand/bob/${card}`, "1"), new Transaction()),
  );
  const token = match.issueToken(1, { readable: { prefixes: ["hand/ann/"] } });

  const connection = await Connection.open(
    cluster.getNode("executor-1").address,
    cluster.profile.chainId,
  );
  connection.sendPayload(encodeOpen({ channel: 0, assignment: match.assignment, token, slot: 1 }));
  await sleep(1000);
  if (connection.takeInput().includes("hand/bob/"))
    return createVerdict(["the snapshot names a hidden key"], PASS_MESSAGE);

  // The last byte is no operation, so every probe is rejected, and no subscriber sees it.
  const cardsByAnswer = new Map();
  for (const card of cards) {
    const names = Array(isControl ? 1 : 2).fill(`hand/bob/${card}`);
    connection.sendPayload(
      encodeApply(0, 1, Buffer.concat([encodePreamble(names), Buffer.from([0x70])])),
    );
    let answer;
    for (let attempt = 0; attempt < 500 && !answer; attempt++) {
      await sleep(10);
      answer = /[a-z][ -~]{15,}/
        .exec(connection.takeInput().toString("latin1"))?.[0]
        .replace(card, "CARD");
    }
    if (!answer) throw new Error(`no rejection arrived for ${card}`);
    cardsByAnswer.set(answer, [...(cardsByAnswer.get(answer) ?? []), card]);
  }
  console.log(`the hidden hand is ${hand}, and the sequence is ${(await match.read()).sequence}`);
  for (const [answer, group] of cardsByAnswer) console.log(`${group.length} cards: ${answer}`);
  const inferred = [...cardsByAnswer.values()].find(
    (group) => String(group.sort()) === String(hand),
  );
  return createVerdict(
    inferred
      ? [`a token without rules, which may not read hand/bob/, inferred its keys: ${inferred}`]
      : [],
    PASS_MESSAGE,
  );
});
