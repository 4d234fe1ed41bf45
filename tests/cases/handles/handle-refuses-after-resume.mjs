// After `Client.resume` returns, "the name's handles and tokens continue on it".
// The owner's handle is used at once. With --control it is used 2 s later.
import { Transaction, createVerdict, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const MATCH_COUNT = 4;

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const violations = [];
  for (let index = 0; index < MATCH_COUNT; index++) {
    const name = `match/${index}`;
    const game = await client.delegate(name, { keys: [name] });
    await cluster.runJsonCommand("client", "revoke", game.number);
    await sleep(1500);
    const { number } = await client.resume(game.number);
    if (isControl) await sleep(2000);
    await game
      .apply(new Transaction().add(name, 1))
      .catch((error) => violations.push(`${error.name} while successor ${number} is active`));
  }
  return createVerdict(violations, "each handle applies on the successor");
});
