// An executor counts a new record's key plus 8 bytes against its allowance, and the ledger charges
// twice the key plus 64. The allowances are at most the free bytes, so the usage must stay below
// twice the limit. With --control, each match grows by one large record instead.
import { Transaction, createVerdict, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const quota = await cluster.runJsonCommand("admin", "quota", "client", "1MiB");
  if (quota.error) throw new Error(quota.error.message);
  const startMatch = (_, index) =>
    client.delegate(`m/${index}`, { prefixes: [`${index}/`], checkpointIntervalMs: 10_000 });
  const matches = await Promise.all(Array.from({ length: 80 }, startMatch));
  const commits = [];
  for (const [index, match] of matches.entries()) {
    const transaction = new Transaction();
    if (isControl) transaction.put(`${index}/0`, new Uint8Array(15_000));
    else for (let unit = 0; unit < 1000; unit++) transaction.put(`${index}/${unit}`, "x");
    commits.push((await match.apply(transaction).catch(() => null))?.committed);
  }
  await Promise.all(commits);
  await sleep(2000);
  const { http } = cluster.nodes.find((node) => node.name.startsWith("ledger"));
  const metrics = await (
    await fetch(`${http.startsWith("http") ? "" : "http://"}${http}/metrics`)
  ).text();
  const usageMib =
    Number(
      metrics.match(/^leasehold_ledger_principal_state_bytes\{principal="client"\} (\S+)$/m)[1],
    ) /
    2 ** 20;
  console.log(`usage: ${usageMib.toFixed(1)} MiB`);
  return createVerdict(
    usageMib <= 2
      ? []
      : [
          `the usage is ${usageMib.toFixed(1)} MiB, with a limit of 1 MiB and allowances below 1 MiB`,
        ],
    "the usage stays within the limit and the allowances",
  );
});
