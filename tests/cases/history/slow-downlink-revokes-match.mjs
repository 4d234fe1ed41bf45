// P5: the link from the ledger to each of 20 executors has --kbit (64) and a queue of --queue-ms (800).
// Its match adds 100 kB, which needs about 20 s. No executor may revoke its match. --control has 256 kbit/s.
// --cut-ms N also cuts each link once during that read, and --loss N drops N% of its packets.
import { randomBytes } from "node:crypto";
import {
  Cluster,
  getOption,
  getTime,
  hasFlag,
  reportVerdict,
  runShell,
  sleep,
  Transaction,
} from "../support/bridge-cluster.mjs";
import { startMatches } from "../support/bridge-matches.mjs";

const kbit = getOption("kbit", hasFlag("control") ? 256 : 64);
const limitBytes = Math.round((kbit * getOption("queue-ms", 800)) / 8);
const cluster = await Cluster.start({ executorCount: 20 });
const client = cluster.createClient();
const results = await Promise.all(
  cluster.executors.map(async (executor, index) => {
    const [match] = await startMatches(client, {
      prefix: executor.name,
      count: 1,
      valueBytes: 20,
      intervalMs: 400,
      options: { executor: executor.name, autoRevoke: false },
    });
    const device = `dev in${executor.index}`;
    runShell(`tc qdisc add ${device} root handle 1: htb; tc class add ${device} parent 1: classid 1:1 htb rate 1gbit quantum 1500
      tc qdisc add ${device} parent 1:1 tbf rate ${kbit}kbit burst 3200 limit ${limitBytes}
      ${cluster.voters.map(({ ip }) => `tc filter add ${device} parent 1: protocol ip u32 match ip src ${ip} flowid 1:1`).join("\n")}`);
    if (hasFlag("loss")) {
      const condition = `numgen random mod 100 < ${getOption("loss", 0)}`;
      cluster.dropPackets(cluster.voters, [executor], condition);
    }
    await sleep(5000);

    const keys = [`unit/${index}/0`, `unit/${index}/1`];
    const transaction = keys.reduce(
      (it, key) => it.put(key, randomBytes(50000)),
      new Transaction(),
    );
    const startTime = getTime();
    const join = match.handle.addKeys(keys, { transaction }).then(
      () => "joined",
      (error) => error.code,
    );
    if (hasFlag("cut-ms")) {
      await sleep(1400 + index * 100);
      const restoreLink = cluster.dropPackets(cluster.voters, [executor], "", true);
      await sleep(getOption("cut-ms", 0));
      restoreLink();
    }
    const result = await join;
    const seconds = (getTime() - startTime).toFixed(1);
    const { end } = await client.getDelegation(match.key);
    console.log(`${executor.name}: ${result} after ${seconds} s, ${end?.reason ?? "active"}`);
    return end?.reason === "revoked";
  }),
);
const revokedCount = results.filter(Boolean).length;
reportVerdict(
  revokedCount === 0,
  `${revokedCount} of ${results.length} executors revoked their matches`,
);
