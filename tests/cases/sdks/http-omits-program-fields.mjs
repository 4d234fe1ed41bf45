// docs/reference/http-api.md: "A field without a value is `null`."
// Trigger: a delegation without a program. With --control it has one.
import { BUSY_PROGRAM } from "../support/busy-program.mjs";
import { createVerdict, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const owner = await cluster.connect();
  const program = await owner.deployProgram(BUSY_PROGRAM);
  const getFields = async (name, options) => {
    const match = await owner.delegate(name, { keys: [name], ...options });
    const body = await cluster.getJson(`/v1/delegations/${match.assignment.origin}`);
    if (body.status !== 200) throw new Error(`expected status 200, got ${body.status}`);
    return Object.keys(body);
  };
  const expected = await getFields("reference", { program });
  const actual = await getFields("match", isControl ? { program } : {});
  const missing = expected.filter((field) => !actual.includes(field));
  return createVerdict(
    missing.length ? [`the delegation lacks the fields ${missing.join(", ")}`] : [],
    "delegations have the same fields with and without a program",
  );
});
