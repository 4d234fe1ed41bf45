// P1: the state of a rollback is the last committed checkpoint.
// Trigger: the player's token expires between the executor's failure and the revert. With --control it lasts.
import { Transaction, createVerdict, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const owner = await cluster.connect();
  const match = await owner.delegate("match", {
    prefixes: ["hand/"],
    privatePrefixes: ["hand/"],
    executor: "executor-1",
    checkpointIntervalMs: 60_000,
  });
  const dealt = await match.apply(new Transaction().put("hand/ann/1", "ace"));
  match.requestCheckpoint();
  await dealt.committed;
  const prefixes = ["hand/ann/"];
  const token = match.issueToken(1, {
    rules: [{ allow: "put", prefixes }],
    readable: { prefixes },
    validityMs: isControl ? 600_000 : 2500,
  });
  const player = await cluster.createClient({ key: undefined }).join(token);
  const applied = await player.apply(new Transaction().put("hand/ann/2", "king"));
  process.kill(cluster.getNode("executor-1").pid, "SIGKILL");
  const { code, state } = await applied.committed.catch((error) => error);
  const expected = (await owner.read(["hand/ann/1"])).getText("hand/ann/1");
  const actual = state?.keys.includes("hand/ann/1") ? state.getText("hand/ann/1") : null;
  console.log(`the transaction got ${code}, with sequence ${state?.sequence}`);
  return createVerdict(
    !state || actual === expected
      ? []
      : [
          `the rollback's state has the keys [${state.keys}], and the committed checkpoint has hand/ann/1 = ${expected}`,
        ],
    "the rollback has the committed records, or no state",
  );
});
