// PRV-1: ledger nodes withhold a live match's private records, and the keys under its private prefixes.
// Trigger: the match has taken its records from a revoked one, which that abandons. --control resumes that one.
import { Transaction, createVerdict, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const [SECRET_KEY, SECRET_VALUE] = ["hand/ann/ace", "the secret"];

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const owner = await cluster.connect();
  const options = { keys: ["table"], prefixes: ["hand/"], privatePrefixes: ["hand/"] };
  const first = await owner.delegate("first", options);
  await first.apply(new Transaction().put(SECRET_KEY, SECRET_VALUE));
  await first.revoke();
  await (isControl ? first.resume() : owner.delegate("second", options));
  const path = `/v1/delegations/${first.assignment.origin}`;
  const violations = [];
  for (const target of [path, `${path}/checkpoint`, "/v1/outcomes"]) {
    const body = await cluster.getJson(target);
    if (body.status !== 200 && !isControl) throw new Error(`${target} gave ${body.status}`);
    const text = JSON.stringify(body);
    if (text.includes(SECRET_KEY) || text.includes(btoa(SECRET_VALUE)))
      violations.push(`${target} shows it: ${text}`);
  }
  return createVerdict(violations, "no anonymous read shows the private record");
});
