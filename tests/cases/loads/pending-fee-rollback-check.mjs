// P1: the state of a rollback must agree with the ledger. A fee is paid into an absent record under an owned prefix,
// and the executor is paused before a checkpoint has it. --control creates the record first.
import { Transaction, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const client = await cluster.connect();
  await client.write(
    new Transaction().add("wallet", 100).add(isControl ? "match/pool" : "other", 1),
  );
  const game = await client.delegate("match", {
    keys: ["score"],
    prefixes: ["match/"],
    checkpointIntervalMs: 60000,
  });
  const applied = await game.apply(new Transaction().add("score", 1));
  cluster.signalNode(cluster.executors[0], "SIGSTOP");
  const join = game
    .addKeys(["player"], { fees: [{ source: "wallet", target: "match/pool", amount: 10 }] })
    .then(
      () => "succeeded",
      (error) => error.code,
    );
  const { state } = await applied.committed.catch((error) => error);
  const records = await client.read(["wallet", "match/pool"]);
  cluster.signalNode(cluster.executors[0], "SIGKILL");
  const kept = (() => {
    try {
      return state.getInteger("match/pool");
    } catch {
      return 0n;
    }
  })();
  const [value, held] = [records.getInteger("match/pool"), records.getHeldCredit("match/pool")];
  return {
    hasPassed: kept === value,
    message: `the rollback kept match/pool=${kept}; the ledger has ${value}, ${held} held, and wallet=${records.getInteger("wallet")}; the join: ${await join}`,
  };
});
