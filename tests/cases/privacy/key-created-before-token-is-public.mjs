// PRV-9: a token whose `readable` hides a public record must be refused. The issuer itself has created that record,
// under a partly private prefix, since its handle's last snapshot. --control reads the state before the token.
import { Transaction, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const client = await cluster.connect();
  const game = await client.delegate("match", {
    keys: ["table"],
    prefixes: ["match/"],
    privatePrefixes: ["match/hand/"],
  });
  const applied = await game.apply(new Transaction().put("match/deck", "secret"));
  await applied.committed;
  const anonymous = await cluster.connect({ key: undefined });
  if ((await anonymous.read(["match/deck"])).getText("match/deck") !== "secret")
    throw new Error("match/deck is not public");
  if (isControl) await game.read();
  try {
    game.issueToken(1, { readable: ["table"], rules: [{ allow: "put", keys: ["table"] }] });
  } catch (error) {
    if (error.code !== "invalid") throw error;
    return { hasPassed: true, message: error.message };
  }
  return {
    hasPassed: false,
    message: "a token hides match/deck, which anyone reads on the ledger",
  };
});
