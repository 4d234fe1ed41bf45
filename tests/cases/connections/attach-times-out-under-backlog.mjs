// A game server restarts as docs/reference/rust-sdk.md describes, and attaches to each of its matches, while a round of
// checkpoints takes about 45 s. Every attach must succeed. With --control the matches have small changes, so there is no backlog.
import { randomBytes } from "node:crypto";
import { Transaction, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

const MATCH_COUNT = 1200;
await runCase({ ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 1, genesis: { writes_per_s: 100 } });
  const client = await cluster.connect();
  const games = [];
  while (games.length < MATCH_COUNT)
    games.push(
      ...(await Promise.all(
        Array.from({ length: 200 }, (_, index) => `match/${games.length + index}`).map((name) =>
          client.delegate(name, { keys: [name] }),
        ),
      )),
    );
  await Promise.all(
    games.map((game, index) =>
      game.apply(new Transaction().put(`match/${index}`, randomBytes(isControl ? 10 : 15_000))),
    ),
  );
  const [server, startTime] = [await cluster.connect(), Date.now()];
  const results = await Promise.allSettled(
    games.map(({ number }) => server.attach(number).then(() => Date.now() - startTime)),
  );
  const failures = results.filter(({ reason }) => reason);
  const durations = results.map(({ value }) => value ?? Infinity).sort((a, b) => a - b);
  console.log(
    `median attach: ${durations[MATCH_COUNT / 2]} ms; first error: ${failures[0]?.reason.code} ${failures[0]?.reason.message}`,
  );
  return {
    hasPassed: failures.length === 0,
    message: `${failures.length} of ${MATCH_COUNT} attaches failed`,
  };
});
