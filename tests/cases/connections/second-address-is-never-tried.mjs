// Each voter's name has an IPv6 and an IPv4 address, and the nodes listen on IPv4, as by default.
// IPv6 starts to drop packets, which affects no connection. IPv4 then drops packets for 3 s. The ledger
// must run again afterwards, and the command line must reach it by name. `--control` leaves IPv6 intact.
import fs from "node:fs";
import { isControl, log, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { OUTAGE_RULES, setRules } from "../support/firewall.mjs";
import { requestJson } from "../support/http.mjs";
import { overrideFile, useHostNames } from "../support/host-faults.mjs";

await runCase(async () => {
  const cluster = await Cluster.create({ executorCount: 1, mtu: 1500 });
  overrideFile(
    cluster,
    "/etc/hosts",
    cluster.voters
      .map(({ name }) => `::1 ${name}.example.net\n127.0.0.1 ${name}.example.net\n`)
      .join(""),
  );
  const namedProfile = `${cluster.directory}/named.toml`;
  fs.copyFileSync(`${cluster.directory}/client.toml`, namedProfile);
  [namedProfile, ...cluster.nodes.map((node) => node.config)].forEach((path) =>
    useHostNames(cluster, path),
  );
  await cluster.startNodes();
  await sleep(2000);
  const rules = isControl ? [] : ["meta nfproto ipv6 drop"];
  setRules(rules);
  const url = cluster.voters[0].http.replace("127.0.0.1", "ledger-1.example.net");
  log(`fetch of ${url}/readyz: ${(await requestJson(`${url}/readyz`, 3000)).status}`);
  const read = await cluster.tryCommand("named", "get", "key", "--timeout", "15s");
  log(`\`get\` by host name exits with ${read.exitCode}: ${read.output}`);
  setRules(OUTAGE_RULES);
  await sleep(3000);
  setRules(rules);
  const write = await cluster.tryCommand("client", "put", "key", "1", "--timeout", "45s");
  return {
    hasPassed: read.exitCode === 0 && write.exitCode === 0,
    message: `the read exited with ${read.exitCode}, and the write after 3 s of packet loss with ${write.exitCode}: ${await cluster.describeNodes()}`,
  };
});
