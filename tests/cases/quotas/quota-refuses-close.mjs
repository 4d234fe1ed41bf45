// Deletes and closes continue at a limit, here one that is more than 16 MiB below the usage.
// Trigger: the resumable delegation has a refund from a record of 256 bytes. With --control it has none.
import { Transaction, createVerdict, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const owner = await cluster.connect();
  await Promise.all(
    Array.from({ length: 280 }, (_, index) =>
      owner.write(new Transaction().put(`filler/${index}`, new Uint8Array(65536))),
    ),
  );
  const requests = {
    "a delete": (_, name) => owner.write(new Transaction().delete(`board/${name}`)),
    "a close": (match) => match.abandon(),
  };
  const matches = {};
  for (const name of Object.keys(requests)) {
    await owner.write(
      new Transaction()
        .add("wallet/ann", 100)
        .put(`pool/${name}`, new Uint8Array(256))
        .put(`board/${name}`, "x"),
    );
    const fees = isControl ? [] : [{ source: "wallet/ann", target: `pool/${name}`, amount: 10 }];
    matches[name] = await owner.delegate(name, { keys: [`pool/${name}`, `board/${name}`], fees });
    await matches[name].revoke();
  }
  await cluster.runCommand("admin", "quota", "client", "1MiB");
  const violations = [];
  for (const [name, sendRequest] of Object.entries(requests)) {
    await sendRequest(matches[name], name).catch((error) =>
      violations.push(`${name} got ${error.code}`),
    );
  }
  return createVerdict(violations, "a delete and a close continue at the quota");
});
