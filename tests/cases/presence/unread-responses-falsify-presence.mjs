// An executor reads no request of a client that has many unread responses, and must still tell whether that client is there.
// A player requests 14 snapshots of 360 kB through a downlink of 1 Mbit/s. It must stay connected for 12 s, and disconnect when
// its link is then cut. With --control it requests none.
import { randomBytes } from "node:crypto";
import {
  Transaction,
  createVerdict,
  isControl,
  pollUntil,
  runCase,
  sleep,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { limitMarkedPackets, setRules } from "../support/firewall.mjs";
import { PLAYER_ADDRESS, createPlayerClient, recordDisconnects } from "../support/presence.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 1, mtu: 1500 });
  const keys = Array.from({ length: 6 }, (_, index) => `map/${index}`);
  const game = await (await cluster.connect()).delegate("match", { keys });
  const player = await createPlayerClient(cluster).join(game.issueToken(1, { maySend: true }));
  for (const key of keys) await game.apply(new Transaction().put(key, randomBytes(60_000)));
  const [disconnects, violations] = [recordDisconnects(game), []];

  setRules([`ip daddr ${PLAYER_ADDRESS} meta priority set 1:1`]);
  limitMarkedPackets(1);
  for (let count = isControl ? 0 : 14; count > 0; count--) player.read();
  await sleep(12_000);
  if (disconnects.length > 0) violations.push("the player disconnected during its download");
  setRules([`ip daddr ${PLAYER_ADDRESS} drop`, `ip saddr ${PLAYER_ADDRESS} drop`]);
  if (!(await pollUntil(15_000, () => !game.connectedSlots.has(1))))
    violations.push("the player is connected 15 s after its link was cut");
  return createVerdict(violations, "the player's presence was true");
});
