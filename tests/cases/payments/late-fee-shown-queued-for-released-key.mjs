// `queued` means that the target is free and that a later block adds the credit. A held credit is added
// before its target's next write. A join pays into a pool in the block that commits the pool's release.
// The executor is then paused for 2 s. With --control, the join has committed before the release.
import {
  Transaction,
  createVerdict,
  isControl,
  runCase,
  sleep,
  waitUntil,
} from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const PASS_MESSAGE = "no read shows a queued credit that its target never gets";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const client = await cluster.connect();
  await client.write(new Transaction().add("wallet/ann", 1000));
  for (let attempt = 0; attempt < (isControl ? 3 : 20); attempt++) {
    const [pool, seat] = [`pool/${attempt}`, `seat/${attempt}`];
    const match = await client.delegate(`match/${attempt}`, { keys: [pool, `board/${attempt}`] });
    const joinMatch = () =>
      match.addKeys([seat], { fees: [{ source: "wallet/ann", target: pool, amount: 10 }] }).then(
        () => "success",
        (error) => error.code,
      );
    const transfer = new Transaction().transfer("wallet/ann", pool, 10);
    if (isControl) await match.addKeys([seat], { transaction: transfer });
    const applied = await match.apply(new Transaction().release(pool));
    await sleep((attempt * 50) % 400);
    const joinResult = isControl ? "success" : joinMatch();
    await applied.committed;
    cluster.signalNode("executor-1", "SIGSTOP");
    const before = await client.read([pool]);
    const hold = before.getCreditHold(pool);
    const spend = new Transaction().transfer(
      pool,
      "wallet/bob",
      before.getInteger(pool) + before.getHeldCredit(pool),
    );
    const writeResult = await Promise.race([
      client.write(spend).then(
        () => "success",
        (error) => error.message,
      ),
      sleep(2000),
    ]);
    cluster.signalNode("executor-1", "SIGCONT");
    console.log(attempt, await joinResult, hold, writeResult);
    await waitUntil(
      "no credit is held",
      30_000,
      async () => (await client.read([pool])).getHeldCredit(pool) === 0n,
    );
    if (hold?.reason === "queued" && writeResult !== "success") {
      const balance = (await client.read([pool])).getInteger(pool);
      return createVerdict(
        [
          `the free record had ${before.getHeldCredit(pool)} queued, a write that spends it got "${writeResult}", and its final balance is ${balance}`,
        ],
        PASS_MESSAGE,
      );
    }
  }
  return createVerdict([], PASS_MESSAGE);
});
