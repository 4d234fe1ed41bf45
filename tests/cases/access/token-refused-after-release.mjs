// Only a token that hides a public record of its delegation is refused.
// A player leaves, and the owner then issues a token. With --control the owner reads a snapshot in between.
import { isControl, runCase } from "../support/dev-cluster.mjs";

await runCase("the token is issued", [], async ({ client }) => {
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
    return [];
  } catch (error) {
    return [error.message];
  }
});
