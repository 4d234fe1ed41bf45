// An executor's own partition disconnects nobody. It loses its players, and still hears the owner, as a game server on its
// local network. 1.5 s later all voters pause for 7 s, so no report reaches it. With --control they keep running.
import { createVerdict, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { setRules } from "../support/firewall.mjs";
import { PLAYER_ADDRESS, createPlayerClient, recordDisconnects } from "../support/presence.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 1, genesis: {} });
  const game = await (await cluster.connect()).delegate("match", { keys: ["board"] });
  for (const slot of [1, 2])
    await createPlayerClient(cluster).join(game.issueToken(slot, { maySend: true }));
  const disconnects = recordDisconnects(game);
  await sleep(2000);

  const [{ clientPort }] = cluster.executors;
  setRules([
    `ip saddr ${PLAYER_ADDRESS} tcp dport ${clientPort} drop`,
    `ip daddr ${PLAYER_ADDRESS} tcp sport ${clientPort} drop`,
  ]);
  await sleep(1500);
  const pauseVoter = (voter) => cluster.pauseNode(voter, 7000);
  await (isControl ? sleep(7000) : Promise.all(cluster.voters.map(pauseVoter)));
  setRules([]);
  await sleep(8000);
  const violations = disconnects.map((slot) => `slot ${slot} disconnected`);
  return createVerdict(violations, "no slot disconnected");
});
