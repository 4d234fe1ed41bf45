// docs/http-api.md: "A field without a value is `null`."
// Trigger: a delegation without a program. With --control it has one.
import { BUSY_PROGRAM } from "../support/busy-program.mjs";
import { isControl, runCase } from "../support/principal-cluster.mjs";

await runCase("delegations have the same fields with and without a program", async (cluster) => {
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
  return missing.length ? [`the delegation lacks the fields ${missing.join(", ")}`] : [];
});
