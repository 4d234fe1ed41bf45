// After `Client.resume` returns, "the name's handles and tokens continue on it".
// The owner's handle is used at once. With --control it is used 2 s later.
import { isControl, runCase, runCommand, sleep, Transaction } from "../support/dev-cluster.mjs";

const MATCH_COUNT = 4;

await runCase("each handle applies on the successor", [], async ({ cluster, client }) => {
  const violations = [];
  for (let index = 0; index < MATCH_COUNT; index++) {
    const name = `match/${index}`;
    const game = await client.delegate(name, { keys: [name] });
    await runCommand(cluster, ["revoke", game.number]);
    await sleep(1500);
    const { number } = await client.resume(game.number);
    if (isControl) await sleep(2000);
    await game
      .apply(new Transaction().add(name, 1))
      .catch((error) => violations.push(`${error.name} while successor ${number} is active`));
  }
  return violations;
});
