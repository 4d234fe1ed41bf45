// A client behind a link of 128 kbit/s has a match of 480 kB, whose state needs 32 s to download.
// Its executor is killed, and the client must learn of the rollback within 100 s. With --control the link has 8 Mbit/s.
import { spawn } from "node:child_process";
import { createInterface } from "node:readline";
import { getTime, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 2, bridge: true });
  // The client runs in the network namespace of a stopped executor.
  const [host, executor] = cluster.executors;
  await cluster.stopNode(host);
  const script = `import { randomBytes } from "node:crypto";
  import { Transaction } from "./clients/typescript/dist/index.js";
  import { connect } from "./clients/typescript/dist/node.js";
  const client = await connect(process.argv[1]);
  const keys = Array.from({ length: 8 }, (_, index) => "unit/" + index);
  await Promise.all(keys.map((key) => client.write(new Transaction().put(key, randomBytes(60000)))));
  const game = await client.delegate("match/1", { keys, executor: process.argv[2], checkpointIntervalMs: 60000 });
  const { committed } = await game.apply(new Transaction().patch(keys[0], 0, "move"));
  console.log("applied");
  console.log(await committed.then(() => "committed", (error) => error.code));`;
  const command = [
    process.execPath,
    "--input-type=module",
    "-e",
    script,
    `${cluster.directory}/client.toml`,
    executor.name,
  ];
  const client = spawn("nsenter", ["-t", String(host.namespacePid), "-n", ...command], {
    stdio: ["ignore", "pipe", "inherit"],
  });
  const lines = createInterface(client.stdout)[Symbol.asyncIterator]();
  if ((await lines.next()).value !== "applied")
    throw new Error("the client applied no transaction");
  await cluster.stopNode(executor);
  cluster.bridge.limitRate(host, "in", isControl ? 8000 : 128, 200);
  const [startTime, startBytes] = [getTime(), cluster.bridge.getLinkBytes(host, "in")];
  const { value: outcome } = await Promise.race([
    lines.next(),
    sleep(100_000).then(() => ({ value: "pending" })),
  ]);
  if (outcome === "committed") throw new Error("the transaction committed before the kill");
  const megabytes = (cluster.bridge.getLinkBytes(host, "in") - startBytes) / 1e6;
  return {
    hasPassed: outcome === "rolled_back",
    message: `${(getTime() - startTime).toFixed(0)} s and ${megabytes.toFixed(1)} MB after the kill, the transaction is ${outcome}`,
  };
});
