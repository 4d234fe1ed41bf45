// QUO-3: `quota_exceeded` is for growth at a limit, or slightly before it.
// An owner with a quota of 1 MiB has one empty match on each of four executors. One match writes 360,000 bytes at once,
// which exceeds its executor's allowance. No transaction may get `quota_exceeded` at a third of the limit.
// With --control each transaction waits for the commit of the previous one.
import { Transaction, createVerdict, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 4 });
  const client = await cluster.connect();
  const quota = await cluster.runJsonCommand("admin", "quota", "client", "1MiB");
  if (quota.error) throw new Error(quota.error.message);
  const checkpointIntervalMs = isControl ? 400 : 60_000;
  const matches = [];
  for (const [index, { name }] of cluster.executors.entries()) {
    const options = { prefixes: [`${index}/`], executor: name, checkpointIntervalMs };
    matches.push(await client.delegate(`match-${index}`, options));
  }
  // The first executor gets its reduced allowance with a later block.
  const height = await client.getHeight();
  while ((await client.getHeight()) < height + 10) await sleep(400);
  const violations = [];
  for (let index = 0; index < 6; index++) {
    try {
      const transaction = new Transaction().put(`0/${index}`, new Uint8Array(60_000));
      const applied = await matches[0].apply(transaction);
      if (isControl) await applied.committed;
    } catch (error) {
      if (error.code === "quota_exceeded") violations.push(error.message);
      else if (error.code !== "overloaded") throw error;
    }
  }
  return createVerdict(violations, "no transaction got quota_exceeded");
});
