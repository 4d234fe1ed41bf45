// A client behind a downlink of 512 kbit/s has a writer's handle and 24 subscribed handles, whose updates
// use 80% of the link. Then its packets with data are dropped, and its TCP acknowledgements still pass.
// The writer must leave the state `connected` within 15 s. With --control the downlink has no limit.
import { spawn } from "node:child_process";
import { randomBytes } from "node:crypto";
import { createInterface } from "node:readline";
import { Transaction, getTime, isControl, runCase, sleep, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 2, bridge: true });
  // The subscriber runs in the network namespace of a stopped executor.
  const [host, executor] = cluster.executors;
  await cluster.stopNode(host);
  const game = await cluster.bridge
    .createClient()
    .delegate("match", { keys: ["board", "move"], executor: executor.name });
  const script = `import { Transaction } from "./clients/typescript/dist/index.js";
  import { connect } from "./clients/typescript/dist/node.js";
  const client = await connect(process.argv[1]);
  const game = await client.attach("match", { slot: 1 });
  game.addListener((event) => event.type === "connection" && console.log(event.connectionState));
  for (let index = 0; index < 24; index++) {
    const observer = await client.attach("match", { slot: null, subscribe: true });
    observer.addListener((event) => event.changedKeys?.includes("board") && console.log("update"));
  }
  const applyMove = () => game.apply(new Transaction().add("move", 1));
  setInterval(() => applyMove().then(() => console.log("applied"), () => {}), 500);`;
  const command = [
    process.execPath,
    "--input-type=module",
    "-e",
    script,
    `${cluster.directory}/client.toml`,
  ];
  const subscriber = spawn("nsenter", ["-t", String(host.namespacePid), "-n", ...command], {
    stdio: ["ignore", "pipe", "inherit"],
  });
  const events = [];
  createInterface(subscriber.stdout).on("line", (line) => events.push(line));
  const countEvents = (type) => events.filter((event) => event === type).length;
  await waitUntil("the subscriber's first transaction", 60_000, () => countEvents("applied"), {
    retriesErrors: true,
  });

  if (!isControl) cluster.bridge.limitRate(host, "in", 512, 2000);
  setInterval(() => game.apply(new Transaction().put("board", randomBytes(1000))), 500);
  await waitUntil("100 updates", 60_000, () => countEvents("update") >= 100, {
    retriesErrors: true,
  });

  cluster.bridge.dropPackets([host], [executor], "tcp flags & psh == psh");
  const startTime = getTime();
  events.length = 0;
  while (!countEvents("reconnecting") && getTime() - startTime < 15) await sleep(100);
  const waitSeconds = getTime() - startTime;
  const hasNoticed = countEvents("reconnecting") > 0;
  const readMove = async () => (await game.read()).getInteger("move");
  const move = await readMove();
  await sleep(1500);
  if ((await readMove()) !== move) throw new Error("the requests were not dropped");
  return {
    hasPassed: hasNoticed,
    message: `${waitSeconds.toFixed(1)} s and ${countEvents("update")} updates after its requests were cut, the handle is ${hasNoticed ? "reconnecting" : "connected"}`,
  };
});
