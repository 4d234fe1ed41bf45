// A server plays a match with `replay`, and its executor dies before the first checkpoint. Another
// client repeats the same `delegate` on a second slot, and times out after 3 s. The server must still
// resume, replay and commit. With --control the other client calls `attach` instead.
import { Transaction, describeResult, isControl, runCase, settle } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const MATCH_COUNT = 5;

await runCase(async () => {
  const cluster = await Cluster.start();
  const client = await cluster.connect();
  await client.write(new Transaction().add("wallet/ann", 100));
  const other = await cluster.connect({ timeoutMs: 3000 });
  const matches = await Promise.all(
    Array.from({ length: MATCH_COUNT }, async (_, index) => {
      const [name, board, pool] = ["", "/board", "/pool"].map((end) => `match/${index}${end}`);
      const terms = {
        keys: [board, pool],
        fees: [{ source: "wallet/ann", target: pool, amount: 10 }],
        executor: "executor-1",
      };
      return { name, board, terms, game: await client.delegate(name, { ...terms, replay: true }) };
    }),
  );
  const moves = await Promise.all(
    matches.map(({ game, board }) => game.apply(new Transaction().put(board, "e4"))),
  );
  cluster.signalNode("executor-1", "SIGKILL");
  const results = await Promise.all(
    matches.map(async ({ name, terms }, index) => {
      const call = isControl
        ? other.attach(name, { slot: 1 })
        : other.delegate(name, { ...terms, slot: 1 });
      const [callResult, outcome] = await Promise.all(
        [call, moves[index].committed].map((promise) => settle(promise, 30_000)),
      );
      const { end } = await client.getDelegation(name);
      console.log(
        `${name}: call ${describeResult(callResult)}; move ${describeResult(outcome)}; end ${JSON.stringify(end?.continuation)}`,
      );
      return outcome;
    }),
  );
  const lostCount = results.filter(({ value }) => !value).length;
  return {
    hasPassed: lostCount === 0,
    message: `${lostCount} of ${MATCH_COUNT} replaying matches lost their move`,
  };
});
