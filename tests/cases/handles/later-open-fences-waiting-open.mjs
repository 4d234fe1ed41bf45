// Two servers attach to one slot 100 ms apart. Both opens must complete, and the first holder then gets `displaced`.
// With --control, the second attaches only after the first has completed.
import {
  Transaction,
  describeResult,
  isControl,
  runCase,
  settle,
  sleep,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  const [serverA, serverB] = [await cluster.connect(), await cluster.connect()];
  const failures = [];
  for (let index = 0; index < 8; index++) {
    const name = `match-${index}`;
    await client.delegate(name, { keys: [name] });
    const first = settle(serverA.attach(name), 20_000);
    await (isControl ? first : sleep(100));
    const results = await Promise.all([first, settle(serverB.attach(name), 20_000)]);
    failures.push(...results.filter(({ error }) => error).map(describeResult));
    if (results.some(({ error }) => error)) continue;
    const writes = await Promise.all(
      results.map(({ value }) => settle(value.apply(new Transaction().put(name, "1")), 20_000)),
    );
    if (writes.filter(({ error }) => error?.code === "displaced").length !== 1)
      failures.push(`the holders' transactions: ${writes.map(describeResult)}`);
  }
  return {
    hasPassed: failures.length === 0,
    message: failures.join("; ") || "each open completed",
  };
});
