// Only a token that hides a public record of its delegation is refused.
// A player leaves, and the owner then issues a token. With --control the owner reads a snapshot in between.
import { createVerdict, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const PASS_MESSAGE = "the token is issued";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const game = await client.delegate("poker", {
    keys: ["table", "seat/ann", "hand/ann", "hand/bob"],
    privatePrefixes: ["hand/"],
  });
  await game.releaseKeys(["seat/ann"]);
  if (isControl) await game.read();
  try {
    game.issueToken(2, {
      readable: ["table", "hand/bob"],
      rules: [{ allow: "put", keys: ["hand/bob"] }],
    });
    return createVerdict([], PASS_MESSAGE);
  } catch (error) {
    return createVerdict([error.message], PASS_MESSAGE);
  }
});
