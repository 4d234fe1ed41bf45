// The host list allows 255 read replicas. With `--replicas` (130) of them, a
// restarted voter must rejoin, and the ledger must return after a restart of all voters.
// `--control` starts 100 replicas.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { getOption, isControl, log, pollUntil, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { requestJson } from "../support/http.mjs";

await runCase(async () => {
  const cluster = await Cluster.create({ executorCount: 1, replicaCount: 1, mtu: 1500 });
  // The listener's limits depend on the source address, so each node gets its own, as on separate hosts.
  const rules = [61000, 62000].flatMap((firstId, subnet) =>
    Array.from(
      { length: 255 },
      (_, offset) => `meta skgid ${firstId + offset} snat to 127.${subnet + 1}.${offset}.1`,
    ),
  );
  execFileSync("nft", ["-f", "-"], {
    input: `table ip hosts {\nchain source {\ntype nat hook postrouting priority 100;\n${rules.join("\n")}\n}\n}\n`,
  });
  await cluster.startNodes(cluster.voters);
  const template = fs.readFileSync(cluster.replicas[0].config, "utf8");
  const replicas = Array.from(
    { length: isControl ? 100 : getOption("replicas", 130) },
    (_, offset) => {
      const [name, port] = [`replica-${offset + 1}`, 10000 + 3 * offset];
      const config = `${cluster.directory}/config/${name}.toml`;
      const settings = {
        name,
        index: 5 + offset,
        data_dir: `${cluster.directory}/${name}`,
        client_listen: `127.0.0.1:${port}`,
        peer_listen: `127.0.0.1:${port + 1}`,
        http_listen: `127.0.0.1:${port + 2}`,
      };
      const replaceSetting = (text, [key, value]) =>
        text.replace(new RegExp(`^${key} = .*`, "m"), `${key} = ${JSON.stringify(value)}`);
      fs.writeFileSync(config, Object.entries(settings).reduce(replaceSetting, template));
      const command = [...cluster.replicas[0].command.slice(0, 3), config];
      return {
        name,
        command,
        groupId: 62000 + offset,
        http: `http://${settings.http_listen}`,
        log: `${cluster.directory}/logs/${name}.log`,
      };
    },
  );
  for (const node of replicas) {
    cluster.startNode(node);
    await sleep(20);
  }
  await sleep(4000);
  const readiness = await Promise.all(replicas.map((node) => cluster.isReady(node)));
  log(
    `${readiness.filter(Boolean).length} of ${replicas.length} replicas are ready:`,
    await cluster.describeNodes(cluster.voters),
  );
  log(
    "before any fault:",
    (await cluster.tryCommand("client", "put", "key", "0", "--timeout", "5s")).output,
  );
  const leader = await cluster.findLeader(300);
  const follower = cluster.voters.find((node) => node !== leader);
  const failures = [];
  for (const nodes of [[follower], cluster.voters]) {
    await Promise.all(nodes.map((node) => cluster.stopNode(node, "SIGTERM")));
    await sleep(1000);
    nodes.forEach((node) => cluster.startNode(node));
    const areReady = await pollUntil(25000, async () =>
      (await Promise.all(nodes.map((node) => cluster.isReady(node)))).every(Boolean),
    );
    log(
      `after a restart of ${nodes.length}:`,
      await cluster.describeNodes(cluster.voters),
      JSON.stringify(await requestJson(`${follower.http}/readyz`)),
    );
    if (!areReady)
      failures.push(`${nodes.length} restarted voter(s) were not all ready after 25 s`);
  }
  log((await cluster.tryCommand("client", "put", "key", "1", "--timeout", "5s")).output);
  return {
    hasPassed: failures.length === 0,
    message: `with ${replicas.length} replicas, ${failures.join(", and ") || "restarted voters rejoin"}`,
  };
});
