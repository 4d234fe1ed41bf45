// history.md: "`sslmode` and `sslrootcert` are libpq's", and the default is "`prefer` for a local server" (SNK-4).
// The host's environment has libpq's TLS variables, for a remote database. The sink's server is local, and has no TLS.
// `psql` connects with each URL and environment, so the sink must too. With --control the variables are not set.
import { Transaction, createVerdict, isControl, runCase, runProgram } from "../support/case.mjs";
import { Postgres, startMirroredCluster, startSink } from "../support/postgres.mjs";

await runCase(async () => {
  const { cluster, client } = await startMirroredCluster();
  const postgres = await Postgres.start(cluster);
  await client.write(new Transaction().put("item/1", "ann"));
  const rootPath = `${postgres.directory}/root.crt`;
  const request = `req -x509 -nodes -subj /CN=root -keyout ${rootPath}.key -out ${rootPath}`;
  await runProgram("openssl", request.split(" "));
  const variants = [
    [`postgres://sink@/postgres?host=${postgres.directory}`, { PGSSLMODE: "require" }],
    [postgres.url, { PGSSLROOTCERT: rootPath }],
  ];
  const violations = [];
  for (const [index, [url, variables]] of variants.entries()) {
    const [env, table] = [{ ...process.env, ...(isControl ? {} : variables) }, `mirror_${index}`];
    await runProgram("psql", [url, "-Xc", "SELECT 1"], { env });
    const sink = startSink(cluster, url, { options: ["--table", table], env });
    if (!(await postgres.pollForRow("item/1", "ann", 8000, table)))
      violations.push(`with ${Object.keys(variables)}, ${sink.describeState()}`);
  }
  return createVerdict(violations, "the sink connects wherever psql does");
});
