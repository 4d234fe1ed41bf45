// P5: "A slow link between an executor and the ledger costs only time, down to about 64 kbit/s."
// An executor with 72 kbit/s has one tiny match, and then loads a module of 200 KB for another.
// With `--control`, the other match has 200 KB of records instead.
import { BUSY_PROGRAM } from "../support/busy-program.mjs";
import { Transaction, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { addLedgerProxies } from "../support/proxies.mjs";

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 1, genesis: {} });
  const [executor] = cluster.executors;
  await addLedgerProxies(executor, "127.0.0.9");
  const commands = [
    "ip link set lo mtu 1500 gso_max_segs 1",
    "tc qdisc add dev lo root handle 1: htb",
  ];
  for (const [id, direction] of [
    [1, "src"],
    [2, "dst"],
  ]) {
    commands.push(
      `tc class add dev lo parent 1: classid 1:${id} htb rate 1gbit quantum 1500`,
      `tc qdisc add dev lo parent 1:${id} tbf rate 72kbit burst 3000 limit 200000`,
      `tc filter add dev lo parent 1: protocol ip u32 match ip ${direction} 127.0.0.9 flowid 1:${id}`,
    );
  }
  (await import("node:child_process")).execFileSync("sh", ["-ec", commands.join("\n")]);
  await cluster.startNodes();
  const client = await cluster.connect({ timeoutMs: 120_000 });
  const quiet = await client.delegate("quiet", { keys: ["score"], autoResume: false });
  let [commitCount, rollbackCount] = [0, 0];
  setInterval(
    () =>
      quiet.apply(new Transaction().add("score", 1)).then((it) =>
        it.committed.then(
          () => commitCount++,
          () => rollbackCount++,
        ),
      ),
    200,
  );
  await sleep(5000);

  const keys = ["a", "b", "c", "d"];
  let other;
  if (isControl) {
    await Promise.all(
      keys.map((key) => client.write(new Transaction().put(key, new Uint8Array(50_000)))),
    );
    other = client
      .delegate("other", { keys })
      .then((it) => it.apply(new Transaction().add("a", 1)));
  } else {
    // A custom section of 200,000 bytes with an empty name.
    const module = Buffer.concat([
      BUSY_PROGRAM,
      Buffer.from([0, 0xc0, 0x9a, 0x0c]),
      Buffer.alloc(200_000),
    ]);
    await client.write(new Transaction().add("a", 1));
    other = client
      .delegate("other", { keys, program: await client.deployProgram(module), fuel: 5_000_000 })
      .then((it) => it.call(new Uint8Array(1)));
  }
  let [result, startTime] = ["is not served", Date.now()];
  other.then(
    () => (result = `was served after ${Date.now() - startTime} ms`),
    (error) => (result = `failed: ${error.message}`),
  );
  await sleep(100_000);
  const { end } = await client.getDelegation(quiet.number);
  return {
    hasPassed: end === null && rollbackCount === 0 && result.startsWith("was"),
    message: `the tiny match's end is ${end && end.reason}; ${commitCount} transactions committed, ${rollbackCount} rolled back; the other match ${result}`,
  };
});
