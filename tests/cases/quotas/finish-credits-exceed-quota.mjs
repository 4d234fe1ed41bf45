// The credits of a finish create records that no quota and no allowance limits.
// With --control, all credits of a match have one target.
import { Transaction, createVerdict, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const MATCH_COUNT = 250;
const MIB = 1 << 20;

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  for (const option of ["--default", "--chain"]) {
    const result = await cluster.runJsonCommand("admin", "quota", option, "1MiB");
    if (result.error) throw new Error(result.error.message);
  }
  const matches = await Promise.all(
    Array.from({ length: MATCH_COUNT }, (_, index) =>
      client.delegate(`m/${index}`, {
        keys: [`pool/${index}`],
        transaction: new Transaction().add(`pool/${index}`, 1024),
      }),
    ),
  );
  const finishes = [];
  for (const [index, match] of matches.entries()) {
    const transaction = new Transaction();
    for (let target = 0; target < 1024; target++) {
      transaction.credit(
        `pool/${index}`,
        `w/${index}/${isControl ? 0 : target}/`.padEnd(256, "x"),
        1,
      );
    }
    finishes.push(match.finish(transaction).catch((error) => error.code));
    await sleep(60);
  }
  const refusals = (await Promise.all(finishes)).filter((it) => typeof it === "string");
  const { http } = cluster.nodes.find((node) => node.name.startsWith("ledger"));
  const metrics = await (
    await fetch(`${http.startsWith("http") ? "" : "http://"}${http}/metrics`)
  ).text();
  const sizes = [...metrics.matchAll(/^leasehold_ledger_state_bytes\{.*\} (\S+)$/gm)].map((it) =>
    Number(it[1]),
  );
  if (sizes.length === 0) throw new Error("the metrics have no leasehold_ledger_state_bytes");
  const usageMib = sizes.reduce((sum, size) => sum + size) / MIB;
  console.log(
    `${refusals.length} finishes were refused; the chain's state has ${usageMib.toFixed(1)} MiB`,
  );
  return createVerdict(
    usageMib <= 65
      ? []
      : [
          `the state has ${usageMib.toFixed(1)} MiB, with a limit of 1 MiB and allowances of at most 64 MiB`,
        ],
    "the usage stays within the limit and the allowances",
  );
});
