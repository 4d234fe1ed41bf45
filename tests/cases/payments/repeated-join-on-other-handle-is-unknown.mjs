// A repeated `add_keys` gets `already_added` if one of its keys was released (KEY-7, "Retries" of docs/reference/keys.md).
// The repetition comes from a second handle that was open before the join, and the release is applied but not
// yet committed. With --control it comes from the handle that made the join.
import { Transaction, createVerdict, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const MAX_ATTEMPT_COUNT = 10;

const PASS_MESSAGE = "the repetition gets already_added";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  await client.write(new Transaction().add("wallet/ann", 1000));
  for (let attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
    const [name, pool, seat] = ["match", "pool", "seat"].map((kind) => `${kind}/${attempt}`);
    const game = await client.delegate(name, { keys: [pool], checkpointIntervalMs: 600_000 });
    const other = await client.attach(name, { slot: 1 });
    const options = { fees: [{ source: "wallet/ann", target: pool, amount: 10 }] };
    await game.addKeys([seat], options);
    await game.apply(new Transaction().release(seat));
    const error = await (isControl ? game : other).addKeys([seat], options).catch((it) => it);
    if (error?.code !== "already_added")
      return createVerdict(
        [`the repetition gets ${error ? `${error.code}: ${error.message}` : "no error"}`],
        PASS_MESSAGE,
      );
  }
  return createVerdict([], PASS_MESSAGE);
});
