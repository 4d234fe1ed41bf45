// The buffers of all of an executor's connections stay within 512 MiB.
// Trigger: a player sends one transaction of 90,000 transfers, which its rule allows, while one connection
// has 768 subscribed channels of an observer's token. With --control, it has one channel.
import { Transaction, createVerdict, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { Connection, encodeOpen } from "../support/wire.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const owner = await cluster.connect();
  const bystander = await owner.delegate("bystander", { keys: ["score"], executor: "executor-1" });
  const match = await owner.delegate("match", { keys: ["wallet", "pool"], executor: "executor-1" });
  await match.apply(new Transaction().add("wallet", 1).add("pool", 1));
  const spectator = await Connection.open(
    cluster.getNode("executor-1").address,
    cluster.profile.chainId,
  );
  spectator.keepsPayloads = false;
  const token = match.issueObserverToken();
  for (let channel = 0; channel < (isControl ? 1 : 768); channel++) {
    spectator.sendPayload(
      encodeOpen({ channel, assignment: match.assignment, token, isSubscribed: true }),
    );
  }
  const player = await cluster
    .createClient({ key: undefined })
    .join(match.issueToken(1, { rules: [{ allow: "transfer", keys: ["wallet"], to: ["pool"] }] }));
  const transaction = new Transaction();
  for (let index = 0; index < 90_000; index++) transaction.transfer("wallet", "pool", 0);

  let longestPauseMs = 0;
  setInterval(async () => {
    const start = Date.now();
    await bystander.apply(new Transaction().add("score", 1));
    longestPauseMs = Math.max(longestPauseMs, Date.now() - start);
  }, 50);
  await sleep(1000);
  const before = cluster.getPeakMebibytes("executor-1");
  await player
    .apply(transaction)
    .catch((error) => console.log(`the transaction got ${error.code}`));
  await sleep(2000);
  const after = cluster.getPeakMebibytes("executor-1");
  const summary = `the executor's peak resident memory went from ${before} to ${after} MiB, and another match paused for ${longestPauseMs} ms`;
  console.log(summary);
  return createVerdict(
    after - before > 1024 ? [summary] : [],
    "the executor's peak memory grew by less than 1 GiB",
  );
});
