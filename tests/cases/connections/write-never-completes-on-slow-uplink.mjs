// docs/reference/connections.md, Slow links: "A request must arrive at 4 KiB/s or more, and a ledger transaction within 40 s".
// A client with an uplink of 64 kbit/s writes 120 kB, which needs 17 s. The write must complete within 90 s.
// With --control the uplink has 160 kbit/s.
import { spawn } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { BINARY, getOption, getTime, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 1, bridge: true });
  // The writer runs in the network namespace of the stopped executor.
  const [host] = cluster.executors;
  await cluster.stopNode(host);
  cluster.bridge.limitRate(
    host,
    "out",
    getOption("rate", isControl ? 160 : 64),
    getOption("queue", 1000),
  );
  const pairs = ["item/1", "item/2"].flatMap((key) => [key, randomBytes(30_000).toString("hex")]);
  const command = [
    BINARY,
    "put",
    ...pairs,
    "--json",
    "--timeout",
    "90s",
    "--profile",
    `${cluster.directory}/client.toml`,
  ];
  const [startTime, startBytes] = [getTime(), cluster.bridge.getLinkBytes(host, "out")];
  const writer = spawn("nsenter", ["-t", String(host.namespacePid), "-n", ...command], {
    stdio: ["ignore", "pipe", "inherit"],
  });
  let output = "";
  writer.stdout.on("data", (chunk) => (output += chunk));
  const [exitCode] = await once(writer, "close");
  const kilobytes = (cluster.bridge.getLinkBytes(host, "out") - startBytes) / 1e3;
  const isWritten =
    (await cluster.bridge.createClient().read(["item/1"])).getValue("item/1") !== null;
  return {
    hasPassed: exitCode === 0,
    message: `after ${(getTime() - startTime).toFixed(0)} s and ${kilobytes.toFixed(0)} kB the record is ${isWritten ? "present" : "absent"}: ${output.trim()}`,
  };
});
