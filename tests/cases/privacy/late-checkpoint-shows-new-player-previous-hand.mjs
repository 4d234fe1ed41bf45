// A slot's new holder must not read what its records were before the reset, as in privacy/new-player-reads-predecessors-checkpoint.
// 1. Ann joins slot 1 and writes her private hand. The owner resets the slot before the next checkpoint, which then commits.
// 2. The match is revoked and resumed. The owner commits a new hand, and then issues Bob's token.
// 3. With that token, the predecessor's checkpoint must not have Ann's hand.
// With --control that checkpoint commits before the reset.
import { Transaction, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ timeoutMs: 120_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const client = await cluster.connect();
  const keys = ["table", "hand/1"];
  const game = await client.delegate("match", {
    keys,
    privatePrefixes: ["hand/"],
    checkpointIntervalMs: 30_000,
  });
  const commitTransaction = async (transaction) => {
    const { committed } = await game.apply(transaction);
    game.requestCheckpoint();
    await committed;
  };
  const [origin, scope] = [game.number, { readable: keys, rules: [{ allow: "put", keys }] }];
  const ann = await cluster.createClient({ key: undefined }).join(game.issueToken(1, scope));
  await ann.apply(new Transaction().put("hand/1", "first hand"));
  if (isControl) await commitTransaction(new Transaction().put("table", "dealt"));
  await game.resetSlot(1);
  await game.revoke();
  await game.resume();
  await commitTransaction(new Transaction().put("hand/1", "second hand"));
  const path = `/v1/delegations/${origin}/checkpoint`;
  const { records } = await cluster.getJson(path, game.issueToken(1, scope));
  const hasFirstHand = records.some(
    ({ value }) => value && Buffer.from(value, "base64").includes("first hand"),
  );
  return {
    hasPassed: !hasFirstHand,
    message: `${path} ${hasFirstHand ? "shows Bob" : "withholds"} Ann's hand`,
  };
});
