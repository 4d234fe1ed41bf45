// PRV-9: a token whose `readable` hides a public record must be refused. The issuer itself has created that record,
// under a partly private prefix, since its handle's last snapshot. --control reads the state before the token.
import { Transaction, connect, isControl, runCase } from "../support/program-cluster.mjs";

await runCase(1, async (cluster, client) => {
  const game = await client.delegate("match", {
    keys: ["table"],
    prefixes: ["match/"],
    privatePrefixes: ["match/hand/"],
  });
  const applied = await game.apply(new Transaction().put("match/deck", "secret"));
  await applied.committed;
  const anonymous = await connect(cluster.profile, { key: undefined });
  if ((await anonymous.read(["match/deck"])).getText("match/deck") !== "secret")
    throw new Error("match/deck is not public");
  if (isControl) await game.read();
  try {
    game.issueToken(1, { readable: ["table"], rules: [{ allow: "put", keys: ["table"] }] });
  } catch (error) {
    if (error.code !== "invalid") throw error;
    return [true, error.message];
  }
  return [false, "a token hides match/deck, which anyone reads on the ledger"];
});
