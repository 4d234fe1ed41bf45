// A transaction is applied, then `addKeys` pays a fee into the same pool, then the executor dies.
// The replay must restore the state that the application saw, or report a rollback.
// With --control the executor is not killed.
import {
  Transaction,
  describeResult,
  isControl,
  runCase,
  settle,
  waitUntil,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { recordEvents } from "../support/delegations.mjs";
import { isReverted, startJoin } from "../support/pending-join.mjs";
import { repeatUntilTriggered, reportMissedTrigger } from "../support/trigger.mjs";

function encodeInteger(value) {
  const bytes = new Uint8Array(8);
  new DataView(bytes.buffer).setBigUint64(0, value, true);
  return bytes;
}

// The version guard makes each payout safe against a concurrent fee.
const PAYOUTS = {
  put: (guarded, pool, prize) => guarded.put(pool, encodeInteger(45n)).add(prize, 5),
  transfer: (guarded, pool, prize) => guarded.transfer(pool, prize, 50).delete(pool),
};

repeatUntilTriggered();
await runCase(async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const matches = await Promise.all(
    Object.entries(PAYOUTS).map(async ([name, createPayout]) => {
      const keys = ["pool", "prize", "wallet"].map((key) => `${name}/${key}`);
      const [pool, prize, wallet] = keys;
      await client.write(new Transaction().add(pool, 50).add(wallet, 100));
      const options = {
        keys: [pool, prize],
        executor: "executor-1",
        replay: true,
        checkpointIntervalMs: 5000,
      };
      const game = await client.delegate(name, options);
      const guarded = new Transaction().expectUnchanged(await game.read(), [pool]);
      const payout = await game.apply(createPayout(guarded, pool, prize));
      await startJoin(game, `${name}/player`, {
        fees: [{ source: wallet, target: pool, amount: 10 }],
      });
      return { name, keys, game, payout, events: recordEvents(game) };
    }),
  );
  if (!isControl) cluster.signalNode("executor-1", "SIGKILL");
  const totals = [];
  for (const { name, keys, game, payout, events } of matches) {
    await waitUntil(
      "the successor",
      40_000,
      () => isControl || events.some(({ type }) => type === "opened"),
    );
    game.acknowledgeRollback();
    await game.finish();
    if (!isControl && !(await isReverted(payout)))
      reportMissedTrigger("the checkpoint preceded the kill");
    const records = await client.read(keys);
    totals.push(
      keys.reduce((sum, key) => sum + records.getInteger(key) + records.getHeldCredit(key), 0n),
    );
    console.log(
      `${name}: payout ${describeResult(await settle(payout.committed, 5000))}; events ${events.map(({ type }) => type)}`,
    );
    console.log(keys.map((key) => `${key}=${records.getInteger(key)}`).join(", "));
  }
  return {
    hasPassed: totals.every((total) => total === 150n),
    message: `the totals are ${totals.join(" and ")}, expected 150 each`,
  };
});
