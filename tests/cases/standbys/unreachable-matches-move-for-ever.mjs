// P4: within 15 s, the records of an executor that no client reaches are writable or served by another.
// One host with two executors is cut from the clients only, and another host is healthy. Matches with `reassign`
// move from one unreachable executor to the other and back, without an end, and their records stay locked.
// With `--standby`, the running matches fail over, and new ones move in that way until `delegate` times out.
// `--control` leaves out `reassign` or `standby`.
import { execFileSync } from "node:child_process";
import { Transaction, isControl, runCase, sleep, withTimeout } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const MATCH_COUNT = 40;
const WAIT_MS = 60000;

await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.create({ executorCount: 4, genesis: {} });
  cluster.executors.forEach((executor, index) =>
    cluster.setHost(executor, index < 2 ? "127.0.0.2" : "127.0.0.3"),
  );
  await cluster.startNodes();
  const client = await cluster.connect();
  const names = Array.from({ length: MATCH_COUNT }, (_, index) => `m${index}`);
  const option = process.argv.includes("--standby") ? "standby" : "reassign";
  const startMatch = (name) =>
    client.delegate(name, { keys: [name], autoResume: true, [option]: !isControl });
  const games = await Promise.all(names.map(startMatch));
  await Promise.all(
    games.map(
      async (game, index) => (await game.apply(new Transaction().add(names[index], 1))).committed,
    ),
  );

  const rule = "ip saddr 127.0.0.1 ip daddr 127.0.0.2 drop";
  execFileSync("nft", ["-f", "-"], {
    input: `table ip faults { chain output { type filter hook output priority 0; ${rule}; }; }\n`,
  });
  const cutTime = Date.now();
  const pausesMs = names.map(() => Infinity);
  const applying = games.map(async (game, index) => {
    await game.apply(new Transaction().add(names[index], 1));
    pausesMs[index] = Date.now() - cutTime;
  });
  await withTimeout(Promise.all(applying), WAIT_MS);
  console.log(
    "seconds until served:",
    pausesMs
      .map((ms) => Math.round(ms / 1000))
      .sort((left, right) => left - right)
      .join(" "),
  );

  if (option === "standby") {
    await sleep(5000);
    const codes = await Promise.all(
      names.slice(0, 10).map((name) =>
        startMatch(`new/${name}`).then(
          () => null,
          (error) => error.code,
        ),
      ),
    );
    const failures = codes.filter(Boolean);
    return {
      hasPassed: failures.length === 0,
      message: `${failures.length} of ${codes.length} new matches did not open within 30 s [${[...new Set(failures)]}]`,
    };
  }
  const index = pausesMs.indexOf(Infinity);
  if (index >= 0) {
    const executors = [];
    for (let number = games[index].assignment.origin; number;) {
      const { executor, end } = await client.getDelegation(number);
      executors.push(executor);
      number = end?.continuation.value?.number;
    }
    console.log(`${names[index]} ran on: ${executors.join(", ")}`);
    console.log(
      "a direct write:",
      await client.write(new Transaction().add(names[index], 1)).then(
        () => "ok",
        (error) => error.code,
      ),
    );
  }
  const lateCount = pausesMs.filter((ms) => ms > 15000).length;
  return {
    hasPassed: lateCount === 0,
    message: `${lateCount} of ${MATCH_COUNT} matches were not served within 15 s, and ${pausesMs.filter((ms) => ms === Infinity).length} not within ${WAIT_MS / 1000} s`,
  };
});
