// SNK-4: with the same URL, environment and ~/.postgresql/root.crt, a sink accepts a server only if `psql` does, and
// whenever it does. The certificates have their name only in the subject, as those of PostgreSQL's manual.
// The control has only the variants whose URL names an unrelated authority.
import {
  createVerdict,
  isControl,
  runCase,
  runProgram,
  runShell,
  settle,
  waitUntil,
} from "../support/case.mjs";
import { Postgres, startMirroredCluster, startSink } from "../support/postgres.mjs";

await runCase({ timeoutMs: 200_000 }, async () => {
  const { cluster } = await startMirroredCluster();
  const postgres = await Postgres.start(cluster);
  const { directory } = postgres;
  // Both authorities have the same subject.
  runShell(`cd ${directory}; exec 2>&1; echo basicConstraints=CA:false >extensions
    for name in root other; do
      openssl req -new -x509 -days 9 -nodes -out $name.crt -keyout $name.key -subj /CN=root
      mkdir -p $name/.postgresql; cp $name.crt $name/.postgresql/root.crt
    done
    openssl req -new -nodes -out server.csr -keyout server.key -subj /CN=localhost
    sign="openssl x509 -req -in server.csr -CA root.crt -CAkey root.key -CAcreateserial"
    $sign -days 9 -out plain.crt; $sign -days 9 -extfile extensions -out extended.crt; $sign -days 0 -out expired.crt
    openssl req -new -x509 -days 9 -key server.key -out self.crt -subj /CN=localhost
    chown 65534 server.key; chmod 600 server.key; sleep 2`);
  const verifyWith = (name) => `sslmode=verify-full&sslrootcert=${directory}/${name}.crt`;
  const listVariants = (root) => [
    { query: verifyWith("other") },
    { query: verifyWith(root) },
    { query: verifyWith(root), host: "127.0.0.1" },
    { variables: { PGSSLMODE: "verify-full", PGSSLROOTCERT: `${directory}/${root}.crt` } },
    { variables: { PGSSLMODE: "verify-full", PGSSLROOTCERT: `${directory}/other.crt` } },
    { query: "sslmode=verify-full", variables: { HOME: `${directory}/root` } },
    { query: "sslmode=require", variables: { HOME: `${directory}/other` } },
    { query: "sslmode=require", variables: { HOME: `${directory}/root` }, host: "127.0.0.1" },
    { query: "sslmode=require", variables: { PGSSLMODE: "verify-full" } },
  ];
  const violations = [];
  for (const name of ["plain", "extended", "expired", "self"]) {
    await postgres.stopServer("SIGINT");
    await postgres.startServer({
      ssl: "on",
      ssl_cert_file: `../${name}.crt`,
      ssl_key_file: "../server.key",
    });
    const compareClients = async ({ query = "", variables, host = "localhost" }, index) => {
      const url = `postgres://sink@${host}/postgres?${query}`;
      const env = { ...process.env, HOME: directory, ...variables };
      const isAccepted =
        "value" in (await settle(runProgram("psql", [url, "-c", ""], { env }), 60_000));
      const sink = startSink(cluster, url, { options: ["--table", `${name}_${index}`], env });
      const isLoaded = () => sink.readLog().includes("loaded the table");
      await waitUntil(
        "the sink's load or exit",
        60_000,
        () => isLoaded() || sink.exitCode !== null,
      );
      if (isLoaded() !== isAccepted)
        violations.push(
          `${name}.crt, variant ${index}: psql connects: ${isAccepted}; ${sink.describeState()}`,
        );
      sink.kill("SIGKILL");
    };
    const variants = listVariants(name === "self" ? name : "root");
    await Promise.all(variants.slice(0, isControl ? 1 : undefined).map(compareClients));
  }
  return createVerdict(violations, "the sink and psql accept the same servers");
});
