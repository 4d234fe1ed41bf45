// docs/reference/delegations.md, Tokens: a key that a token's `readable` hides must not be public on the ledger. One is added by a
// second client of the owner, and one is created under a partly private prefix. --control has private prefixes
// for both, instead of a list of the public keys.
import { Transaction, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const client = await cluster.connect();
  const game = await client.delegate("match", {
    keys: ["table"],
    prefixes: ["match/"],
    privatePrefixes: isControl ? ["match/", "hand/"] : ["match/hand/"],
    public: isControl ? undefined : ["table"],
  });
  const player = await (
    await cluster.connect()
  ).join(game.issueToken(1, { readable: ["table"], rules: [{ allow: "put", keys: ["table"] }] }));
  const second = await (await cluster.connect()).attach("match", { slot: 2 });
  const putSecret = async (key) =>
    (await game.apply(new Transaction().put(key, "secret"))).committed;
  await second
    .addKeys(["hand/bob"])
    .then(() => putSecret("hand/bob"))
    .catch((error) => console.log(error.message));
  await putSecret("match/deck").catch((error) => console.log(error.message));
  const anonymous = await cluster.connect({ key: undefined });
  const keys = ["hand/bob", "match/deck"];
  const hasValue = (records, key) => {
    try {
      return Boolean(records.getValue(key));
    } catch {
      return false;
    }
  };
  const [state, records] = [await player.read(), await anonymous.read(keys)];
  const leaked = keys.filter((key) => !hasValue(state, key) && hasValue(records, key));
  return {
    hasPassed: leaked.length === 0,
    message: `hidden from the player, and readable without a key: [${leaked}]`,
  };
});
