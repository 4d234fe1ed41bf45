// A watch receives the revert of 100,000 records over a link on which that takes longer than the 40 retained blocks.
// It must deliver that block and catch up. With --control the link has no limit.
import { Transaction, isControl, runCase, settle, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { limitMarkedPackets, setRules } from "../support/firewall.mjs";
import { PLAYER_ADDRESS, createPlayerClient } from "../support/presence.mjs";

const MATCH_COUNT = 500;
const RECORD_COUNT = 200;
const RETAINED_BLOCKS = 40;

await runCase({ timeoutMs: 300_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 1, genesis: {}, mtu: 1500 });
  const client = await cluster.connect({ timeoutMs: 60_000 });
  const startMatch = async (_, number) => {
    const name = `match/${number}`;
    const keys = Array.from({ length: RECORD_COUNT }, (_, index) => `${name}/${index}`);
    const transaction = new Transaction();
    for (const key of keys) transaction.put(key, Buffer.alloc(200, 1));
    (await client.delegate(name, { keys, transaction })).close();
  };
  await Promise.all(Array.from({ length: MATCH_COUNT }, startMatch));

  if (!isControl) {
    setRules([`ip daddr ${PLAYER_ADDRESS} meta priority set 1:1`]);
    limitMarkedPackets(5);
  }
  let [hasBlock, revertLag] = [false, undefined];
  const receiveRevert = async () => {
    const filter = { prefix: "match/" };
    for await (const block of createPlayerClient(cluster).watch(filter, await client.getHeight())) {
      hasBlock = true;
      const lag = (await client.getHeight()) - block.height;
      if (block.records.keys.length === MATCH_COUNT * RECORD_COUNT) revertLag = lag;
      if (revertLag !== undefined && lag <= 2) return;
    }
  };
  const watch = settle(receiveRevert(), 180_000);
  await waitUntil("the first block", 30_000, () => hasBlock);
  await cluster.stopNode(cluster.executors[0]);
  const result = await watch;
  if (!("value" in result))
    return { hasPassed: false, message: `the watch: ${result.error?.message ?? "no progress"}` };
  if (!isControl && revertLag <= RETAINED_BLOCKS)
    throw new Error(`the revert took only ${revertLag} blocks`);
  return { hasPassed: true, message: `the revert arrived ${revertLag} blocks late` };
});
