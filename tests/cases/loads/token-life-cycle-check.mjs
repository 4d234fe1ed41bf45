// Tokens are invalidated while their delegation
// fails over, switches, moves, is reassigned or is resumed, and are then used on executors and the ledger.
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { Transaction, createVerdict, runCase, sleep, waitUntil } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start({ executorCount: 3 });
  const violations = [];
  let checkCount = 0;
  const expectEqual = (description, actual, expected) => {
    checkCount++;
    if (actual !== expected) violations.push(`${description}: expected ${expected}, got ${actual}`);
  };
  // A handle whose token has ended closes at a revert, because the ledger withholds the private records of the state.
  const getCode = (promise, mayBeClosed = false) =>
    Promise.race([
      promise.then(
        () => "ok",
        (error) =>
          mayBeClosed && error.name === "CheckpointExpiredError" ? "unauthorized" : error.code,
      ),
      sleep(15_000, "timeout"),
    ]);
  const owner = await cluster.connect();
  const players = cluster.createClient({ key: undefined, timeoutMs: 12_000 });

  for (let round = 0; round < 6; round++) {
    const [signal, executor] = [round % 2 ? "SIGTERM" : "SIGKILL", `executor-${1 + (round % 3)}`];
    const publicKey = await cluster.runCommand(
      "admin",
      "key",
      "generate",
      join(cluster.directory, `keys/second-${round}.key`),
    );
    await cluster.runCommand("admin", "principal", "grant", "client", "--key", publicKey);
    writeFileSync(
      cluster.getProfilePath("second"),
      readFileSync(cluster.getProfilePath("client"), "utf8").replace(
        "client.key",
        `second-${round}.key`,
      ),
    );
    const secondOwner = await cluster.connect({ profileName: "second" });

    const matches = await Promise.all(
      ["standby", "reassign", "autoResume"].map(async (mode) => {
        const [name, prefix] = [`${signal} ${mode} ${round}`, `${round}/${mode}/`];
        const [own, hidden, pool] = ["own", "hidden", "pool"].map((key) => prefix + key);
        const match = await owner.delegate(name, {
          keys: [own, hidden, pool],
          prefixes: [`${prefix}unit/`],
          privatePrefixes: [prefix],
          executor,
          [mode]: true,
        });
        await (
          await match.apply(
            new Transaction()
              .add(own, 50)
              .add(pool, 50)
              .put(hidden, "secret")
              .put(`${prefix}unit/1`, "secret"),
          )
        ).committed;
        const options = {
          rules: [{ allow: "transfer", keys: [own], to: [pool] }],
          readable: [own, pool],
        };
        const tokens = {
          valid: match.issueToken(1, options),
          closed: match.issueToken(2, options),
          expired: match.issueToken(3, { ...options, validityMs: 5000 }),
          withdrawn: (await secondOwner.attach(name, { slot: null })).issueToken(4, options),
        };
        const handles = {};
        for (const [kind, token] of Object.entries(tokens)) {
          handles[kind] = await players.join(token, { subscribe: true });
          handles[kind].addListener(
            ({ type, state }) =>
              state &&
              expectEqual(
                `${name} ${type} event`,
                state.values.some((value) => value && Buffer.from(value).includes("secret")),
                false,
              ),
          );
        }
        if (mode === "standby")
          await waitUntil("a standby is attached", 20_000, () => match.standby);
        await handles.valid.apply(new Transaction().transfer(own, pool, 1));
        return { name, mode, match, tokens, handles, own, hidden, pool };
      }),
    );

    const delay = () => sleep(Math.random() * 1200);
    const node = cluster.getNode(executor);
    await Promise.all([
      delay().then(async () => {
        process.kill(node.pid, signal);
        await waitUntil("the executor exits", 40_000, () =>
          cluster.listExitedNodes().includes(node),
        );
        cluster.startNode(executor);
      }),
      delay().then(() =>
        cluster.runCommand("admin", "principal", "withdraw", "client", "--key", publicKey),
      ),
      ...matches.map(({ match }) => delay().then(() => match.closeSlots([2]))),
    ]);
    await sleep(8000);

    await Promise.all(
      matches.map(async ({ name, mode, tokens, handles, own, hidden, pool }) => {
        for (const [kind, token] of Object.entries(tokens)) {
          const [expected, handle] = [kind === "valid" ? "ok" : "unauthorized", handles[kind]];
          const { records } = await cluster.getJson(
            `/v1/records?key=${own}&key=${hidden}`,
            token,
            round % 5,
          );
          expectEqual(
            `${name} ${kind} ledger read`,
            String(records.map((record) => !!record.private)),
            `${kind !== "valid"},true`,
          );
          const mayBeClosed = kind !== "valid" && signal === "SIGKILL" && mode !== "standby";
          handle.acknowledgeRollback();
          expectEqual(
            `${name} ${kind} transfer`,
            await getCode(handle.apply(new Transaction().transfer(own, pool, 1)), mayBeClosed),
            expected,
          );
          const forbidden = [
            (it) => it.transfer(pool, own, 1),
            (it) => it.add(own, 1),
            (it) => it.put(own, "x"),
            (it) => it.patch(own, 0, "x"),
            (it) => it.delete(pool),
            (it) => it.release(own),
            (it) => it.expectAbsent(hidden),
            (it) => it.credit(own, pool, 1),
          ];
          for (const build of kind === "valid" ? forbidden : [])
            expectEqual(
              `${name} ${build}`,
              await getCode(handle.apply(build(new Transaction()))),
              "unauthorized",
            );
          expectEqual(
            `${name} ${kind} finish`,
            await getCode(handle.finish(), mayBeClosed),
            "unauthorized",
          );
          expectEqual(`${name} ${kind} join`, await getCode(players.join(token)), expected);
        }
      }),
    );
  }
  console.log(`${checkCount} checks`);
  return createVerdict(violations, "each token allowed exactly its rules");
});
