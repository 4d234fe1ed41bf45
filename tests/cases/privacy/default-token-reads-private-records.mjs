// No token reads a private record unless its issuer has said so.
// 1. A match has a private hand.
// 2. The SDK and the command line issue a player's and an observer's token, and do not say what it may read.
// 3. Each call must fail with `invalid`, or its token must not read the hand. With the option, each token reads it.
// With --control the players' tokens have `readable`, and the observers' are left out.
import { Transaction, createVerdict, isControl, runCase } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase(async () => {
  const cluster = await Cluster.start({ executorCount: 1 });
  const client = await cluster.connect();
  const transaction = new Transaction().put("hand/bob", "ace");
  const violations = [];
  const readsHand = async (token) =>
    !(await cluster.createClient({ key: undefined, token }).read(["hand/bob"])).isPrivate(
      "hand/bob",
    );
  for (const privacy of [{ privatePrefixes: ["hand/"] }, { public: ["table"] }]) {
    const [name] = Object.keys(privacy);
    const game = await client.delegate(name, {
      keys: ["table", "hand/bob"],
      transaction,
      ...privacy,
    });
    const runCommand = async (...options) =>
      (await cluster.runCommand("client", "token", String(game.number), ...options)).trim();
    const issuers = {
      "a player's token": (mayReadPrivate) =>
        game.issueToken(1, {
          maySend: true,
          ...(isControl && { readable: ["table"] }),
          ...(mayReadPrivate && { mayReadPrivate }),
        }),
      "`token --slot`": (mayReadPrivate) =>
        runCommand(
          ...["--slot", "1", "--send"],
          ...(isControl ? ["--read", "table"] : []),
          ...(mayReadPrivate ? ["--may-read-private"] : []),
        ),
      ...(!isControl && {
        "an observer's token": (mayReadPrivate) =>
          game.issueObserverToken(mayReadPrivate ? { mayReadPrivate } : { delayMs: 0 }),
        "`token --observer`": (mayReadPrivate) =>
          runCommand("--observer", ...(mayReadPrivate ? ["--may-read-private"] : [])),
      }),
    };
    for (const [subject, issueToken] of Object.entries(issuers)) {
      try {
        if (await readsHand(await issueToken(false)))
          violations.push(`with ${name}, ${subject} reads the hand by default`);
      } catch (error) {
        if (isControl || !/every private record/.test(`${error.message}${error.stderr}`))
          throw error;
        if (!(await readsHand(await issueToken(true))))
          violations.push(`with ${name}, ${subject} does not read the hand with the option`);
      }
    }
    await game.finish();
  }
  return createVerdict(violations, "no token reads the hand by default");
});
