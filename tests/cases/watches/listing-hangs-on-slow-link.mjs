// A client behind a link of 1 Mbit/s lists 4.2 MB of records, which needs 36 s.
// The listing must complete. With --control the link has 8 Mbit/s.
// Options: --typescript lists with that SDK instead of the command line; --rate KBIT_PER_S.
import { spawn } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import {
  BINARY,
  Transaction,
  getOption,
  getTime,
  hasFlag,
  isControl,
  runCase,
  sleep,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const [RECORD_COUNT, RECORD_BYTES, TIMEOUT_MS] = [70, 60_000, 90_000];

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 1, bridge: true });
  const client = cluster.bridge.createClient();
  await Promise.all(
    Array.from({ length: RECORD_COUNT }, (_, index) =>
      client.write(new Transaction().put(`item/${index}`, randomBytes(RECORD_BYTES))),
    ),
  );

  // The reader runs in the network namespace of the stopped executor.
  const [host] = cluster.executors;
  await cluster.stopNode(host);
  cluster.bridge.limitRate(
    host,
    "in",
    getOption("rate", isControl ? 8000 : 1000),
    getOption("queue", 200),
  );
  const profilePath = `${cluster.directory}/client.toml`;
  const script = `const client = await (await import("./clients/typescript/dist/node.js")).connect(process.argv[1]);
  const records = [];
  for await (const page of client.listRecords("item/")) records.push(...page.keys);
  console.log(JSON.stringify({ records }));
  client.close();`;
  const command = hasFlag("typescript")
    ? [process.execPath, "--input-type=module", "-e", script, profilePath]
    : [BINARY, "list", "item/", "--json", "--profile", profilePath];
  const [startTime, startBytes] = [getTime(), cluster.bridge.getLinkBytes(host, "in")];
  const reader = spawn("nsenter", ["-t", String(host.namespacePid), "-n", ...command], {
    stdio: ["ignore", "pipe", "inherit"],
  });
  let output = "";
  reader.stdout.on("data", (chunk) => (output += chunk));
  const [exitCode] = await Promise.race([
    once(reader, "close"),
    sleep(TIMEOUT_MS).then(() => ["none"]),
  ]);
  reader.kill("SIGKILL");
  const recordCount = exitCode === 0 ? JSON.parse(output).records.length : 0;
  const megabytes = (cluster.bridge.getLinkBytes(host, "in") - startBytes) / 1e6;
  return {
    hasPassed: recordCount === RECORD_COUNT,
    message: `after ${(getTime() - startTime).toFixed(0)} s and ${megabytes.toFixed(1)} MB the listing has ${recordCount} of ${RECORD_COUNT} records, exit code ${exitCode} ${exitCode === 1 ? output.trim().slice(-200) : ""}`,
  };
});
