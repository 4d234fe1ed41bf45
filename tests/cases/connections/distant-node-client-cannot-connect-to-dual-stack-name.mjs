// The voters' names have A and AAAA records. A Node client without an IPv6 route is 300 ms away,
// and must read, as the command line does. `--control` omits the AAAA records.
import fs from "node:fs";
import net from "node:net";
import { isControl, log, runCase, runShell, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { overrideFile, useHostNames } from "../support/host-faults.mjs";

await runCase(async () => {
  const cluster = await Cluster.create({ executorCount: 1, mtu: 1500 });
  await cluster.startNodes();
  cluster.spawnProcess(
    ["python3", new URL("delay-packets.py", import.meta.url).pathname, 150],
    `${cluster.directory}/delay.log`,
  );
  await waitUntil("the device", 10000, () =>
    fs.readFileSync("/proc/net/dev", "utf8").includes("distant"),
  );
  runShell("ip address add 10.9.0.1/24 dev distant; ip link set distant up");
  for (const port of cluster.voters.flatMap((node) => [
    node.clientPort,
    Number(new URL(node.http).port),
  ])) {
    net
      .createServer((source) =>
        source
          .on("error", () => {})
          .pipe(net.connect(port, "127.0.0.1").on("error", () => {}))
          .pipe(source),
      )
      .listen(port, "10.9.0.1");
  }
  const addresses = isControl ? ["10.9.0.2"] : ["10.9.0.2", "2001:db8::2"];
  overrideFile(
    cluster,
    "/etc/hosts",
    cluster.voters
      .flatMap(({ name }) => addresses.map((address) => `${address} ${name}.example.net\n`))
      .join(""),
  );
  useHostNames(cluster, `${cluster.directory}/client.toml`);
  log(
    `the command line's \`get\` exits with ${(await cluster.tryCommand("client", "get", "key")).exitCode}`,
  );
  const result = await (await cluster.connect()).read(["key"]).then(() => "succeeded", String);
  return {
    hasPassed: result === "succeeded",
    message: `the read in Node ${process.version}: ${result}`,
  };
});
