// P1: a rollback goes to exactly the last committed checkpoint. A late fee makes the second transaction of a
// replay fail. The rollback's state then has the first one, which is uncommitted, and a second crash removes it.
// --control uses autoResume instead of replay.
import { Transaction, isControl, runCase, withTimeout } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { isReverted, startJoin } from "../support/pending-join.mjs";
import { repeatUntilTriggered, reportMissedTrigger } from "../support/trigger.mjs";

repeatUntilTriggered();
await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 3 });
  const client = await cluster.connect();
  await client.write(new Transaction().add("wallet", 100).add("pool", 50).add("score", 1));
  const game = await client.delegate("match", {
    keys: ["pool", "score"],
    replay: !isControl,
    autoResume: true,
    checkpointIntervalMs: 60000,
  });
  const findExecutor = async () => cluster.getNode((await client.getDelegation("match")).executor);
  const firstExecutor = await findExecutor();
  const first = await game.apply(new Transaction().add("score", 10));
  const firstOutcome = first.committed.then(
    () => "committed",
    (error) => error.code,
  );
  const second = await game.apply(
    new Transaction()
      .expectValue("pool", new Uint8Array(new BigUint64Array([50n]).buffer))
      .add("score", 100),
  );
  await startJoin(game, "player", { fees: [{ source: "wallet", target: "pool", amount: 10 }] });
  cluster.signalNode(firstExecutor, "SIGKILL");
  const error = await second.committed.then(
    () => undefined,
    (it) => it,
  );
  if (!(await isReverted(second))) reportMissedTrigger("the checkpoint preceded the kill");
  if (!error) return { hasPassed: true, message: "the replay committed" };
  const keptScore = error.state.getInteger("score");
  const ledgerScore = (await client.read(["score"])).getInteger("score");
  cluster.signalNode(await findExecutor(), "SIGKILL");
  game.revoke().catch(() => {});
  const outcome = await withTimeout(firstOutcome, 30000);
  const finalScore = (await client.read(["score"])).getInteger("score");
  return {
    hasPassed: keptScore === ledgerScore,
    message: `${error.code} kept score=${keptScore}, and the ledger had ${ledgerScore}; after a second crash it has ${finalScore}, and the first transaction is ${String(outcome)}`,
  };
});
