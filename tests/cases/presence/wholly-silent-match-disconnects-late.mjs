// The executor hears the client of another match throughout. Both players of a match without another client lose it:
// 1. In one direction and for 7 s, while they still reach the ledger. No slot may disconnect.
// 2. Together with the ledger, as if they had lost power. The executor must have disconnected both after 5 s.
// The players get the executor's notices late, in the order in which it sent them. With --control, step 2 lasts 7 s.
import { Transaction, createVerdict, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { setRules } from "../support/firewall.mjs";
import { PLAYER_ADDRESS, createPlayerClient, recordDisconnects } from "../support/presence.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 1, genesis: {} });
  const owner = await cluster.connect();
  const other = await owner.delegate("other", { keys: ["other"] });
  setInterval(() => other.apply(new Transaction().add("other", 1)), 100);
  const startMatch = async (name) => {
    const game = await owner.delegate(name, { keys: [name] });
    const tokens = [1, 2].map((slot) => game.issueToken(slot, { maySend: true }));
    game.close();
    const players = tokens.map((token) => createPlayerClient(cluster).join(token));
    return (await Promise.all(players)).map(recordDisconnects);
  };
  const [{ clientPort }] = cluster.executors;
  const violations = [];

  const cutViews = await startMatch("cut");
  await sleep(2000);
  setRules([`ip saddr ${PLAYER_ADDRESS} tcp dport ${clientPort} drop`]);
  await sleep(7000);
  setRules([]);
  await sleep(5000);
  violations.push(...cutViews.flat().map((slot) => `a partition disconnected slot ${slot}`));

  await startMatch("lost");
  await sleep(2000);
  setRules([`ip saddr ${PLAYER_ADDRESS} drop`]);
  await sleep(isControl ? 7000 : 5000);
  const { connectedSlots } = await owner.attach("lost", { slot: null });
  violations.push(...[...connectedSlots].map((slot) => `slot ${slot} is connected after 5 s`));
  return createVerdict(violations, "presence was true");
});
