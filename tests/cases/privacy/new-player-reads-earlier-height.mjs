// A slot's new holder must not read what its records were before it took the slot, at any height.
// 1. The first player's private hand commits. The owner resets the slot, and the first hand changes once more.
// 2. The owner commits a new hand, and then issues the new player's token.
// 3. With that token, neither a listing at the reset's height nor a watch from it may have an earlier hand.
// With --control both start at the new hand's height.
import { Transaction, createVerdict, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const client = await cluster.connect();
  const game = await client.delegate("match", { keys: ["hand/1"], privatePrefixes: ["hand/"] });
  const commitHand = async (hand) =>
    (await game.apply(new Transaction().put("hand/1", hand))).committed;
  await commitHand("first player's hand");
  await game.resetSlot(1);
  const resetHeight = await client.getHeight();
  await commitHand("first player's last hand");
  await commitHand("second player's hand");
  const height = isControl ? await client.getHeight() : resetHeight;
  const token = game.issueToken(1, { readable: ["hand/1"] });

  const violations = [];
  const readHands = (records = []) =>
    records.map(({ value }) => Buffer.from(value ?? "", "base64").toString());
  const searchRecords = (source, records) => {
    const leaked = readHands(records).filter((hand) => hand.startsWith("first"));
    violations.push(...leaked.map((hand) => `${source} shows the ${hand}`));
  };
  const listHands = async (query) =>
    (await cluster.getJson(`/v1/records/list?prefix=hand/${query}`, token)).records;
  searchRecords("a listing", await listHands(`&height=${height}`));
  const path = `/v1/records/watch?prefix=hand/&after=${height}`;
  await cluster
    .openEventStream(path, token, (_, block) => searchRecords("a watch", block.records))
    .catch((error) => {
      if (isControl || !error.message.endsWith("answered 403")) throw error;
    });
  await sleep(1000);
  if (readHands(await listHands("")).join() !== "second player's hand")
    violations.push("the new player cannot read its own hand");
  return createVerdict(violations, "the new player reads only its own hand");
});
