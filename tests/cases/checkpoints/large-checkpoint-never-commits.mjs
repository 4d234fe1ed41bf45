// P1, P5: one match writes 512 KiB less 8 bytes once, and finishes, on a lossless ledger link of `--kbit` (68).
// The finish must commit within `--seconds` (170). --control writes half as much.
import { randomBytes } from "node:crypto";
import {
  Transaction,
  getOption,
  getTime,
  isControl,
  runCase,
  runShell,
  sleep,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { startMatches, summarizeMatches } from "../support/bridge-matches.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 1, bridge: true });
  const [executor] = cluster.executors;
  const client = cluster.bridge.createClient();
  const keys = [..."abcdefgh"];
  const matches = await startMatches(client, { count: 2, valueBytes: 8, intervalMs: 400 });
  const game = await client.delegate("game", { keys, checkpointIntervalMs: 60000 });
  const device = `dev out${executor.index}`;
  runShell(`tc qdisc add ${device} root handle 1: htb; tc class add ${device} parent 1: classid 1:1 htb rate 1gbit quantum 1500
  tc qdisc add ${device} parent 1:1 tbf rate ${getOption("kbit", 68)}kbit burst 3200 limit 200000
  ${cluster.voters.map(({ ip }) => `tc filter add ${device} parent 1: protocol ip u32 match ip dst ${ip} flowid 1:1`).join("\n")}`);
  await sleep(3000);
  for (const key of keys.slice(0, isControl ? 4 : 8))
    (await game.apply(new Transaction().put(key, randomBytes(65535)))).committed.catch(() => {});
  const startTime = getTime();
  const finish = game.finish().then(
    () => "committed",
    (error) => error.code,
  );
  const result = await Promise.race([
    finish,
    sleep(getOption("seconds", 170) * 1000).then(() => "pending"),
  ]);
  const { end } = await client.getDelegation("game");
  const write = await client.write(new Transaction().put("a", "1")).then(
    () => "committed",
    (error) => error.code,
  );
  console.log(`to the voters: ${/Sent \d+ bytes/.exec(runShell(`tc -s class show ${device}`))}`);
  return {
    hasPassed: result === "committed",
    message: `the finish is ${result} after ${(getTime() - startTime).toFixed(1)} s; end ${end?.reason ?? "none"}; a direct write: ${write}; others: ${summarizeMatches(matches).text}`,
  };
});
