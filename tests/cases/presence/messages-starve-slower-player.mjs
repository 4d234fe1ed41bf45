// One player cannot flood another. Slot 1 sends messages at the default rate of its token to slot 2, whose downlink carries
// 0.5 Mbit/s. Only the first window of them may delay slot 2's transactions. With --control slot 1 sends nothing.
import { Transaction, getTime, isControl, runCase, settle, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { limitMarkedPackets, setRules } from "../support/firewall.mjs";
import { PLAYER_ADDRESS, createPlayerClient, recordDisconnects } from "../support/presence.mjs";

const DURATION_S = 20;
/** The link carries a window in 2.4 s, and the executor notices after 1 s that it is too slow. */
const MAX_DELAY_S = 6;
const MIN_APPLIED_COUNT = 50;

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 1, mtu: 1500 });
  const game = await (await cluster.connect()).delegate("match", { keys: ["score"] });
  const scope = { rules: [{ allow: "increase", keys: ["score"] }], maySend: true };
  setRules([`ip daddr ${PLAYER_ADDRESS} meta priority set 1:1`]);
  limitMarkedPackets(0.5);
  const sender = await cluster.createClient({ key: undefined }).join(game.issueToken(1, scope));
  const receiver = await createPlayerClient(cluster).join(game.issueToken(2, scope));
  const [disconnects, delays] = [recordDisconnects(game), []];
  if (!isControl) setInterval(() => sender.sendMessage(new Uint8Array(16_000), { slots: [2] }), 20);

  for (const end = getTime() + DURATION_S; getTime() < end; await sleep(100)) {
    const start = getTime();
    const result = await settle(receiver.apply(new Transaction().add("score", 1)), 30_000);
    delays.push("value" in result ? getTime() - start : Infinity);
  }
  const maxDelay = Math.max(...delays);
  return {
    hasPassed:
      maxDelay <= MAX_DELAY_S && delays.length >= MIN_APPLIED_COUNT && disconnects.length === 0,
    message: `slot 2 applied ${delays.length} transactions, waited up to ${maxDelay.toFixed(1)} s, and had ${disconnects.length} disconnects`,
  };
});
