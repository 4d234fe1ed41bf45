// The services of loads/backend-load.mjs. Arguments: ROLE PROFILE. They report to their parent over IPC.
import { Transaction, connect, formatJson, sleep } from "./case.mjs";

const [role, profile] = process.argv.slice(2);
export const TABLE_COUNT = 24,
  WALLET_COUNT = 40,
  ITEM_COUNT = 60;
const client = await connect(
  profile,
  role === "players" || role === "spectator" ? { key: undefined } : {},
);
const drawInteger = (limit) => Math.floor(Math.random() * limit);
const send = (message) => process.connected && process.send(message);
const countEvent = (name) => send({ count: `${role}: ${name}` });
const reportViolation = (text) => send({ violation: `${role}: ${text}` });
const describeError = (error) =>
  `${error.name}/${error.code} ${error.message.replace(/\d+/g, "N").slice(0, 130)}`;
process.on("unhandledRejection", () => {});
process.on("disconnect", () => process.exit(0));

async function trackCall(name, promise, subject = "") {
  const timer = setTimeout(
    () => reportViolation(`${name} of ${subject} is pending after 50 s`),
    50_000,
  );
  try {
    const result = await promise;
    if (!/tick|commit/.test(name)) countEvent(`${name} ok`);
    return result;
  } catch (error) {
    countEvent(`${name} ${describeError(error)}`);
    throw error;
  } finally {
    clearTimeout(timer);
  }
}

async function runMatch(table, round) {
  const name = `match/${table}/${round}`,
    pool = `${name}/pool`,
    clock = `${name}/clock`,
    score = `${name}/score`;
  const getWallet = (seat) => `wallet/${(table * 7 + round * 3 + seat) % WALLET_COUNT}`;
  const game = await trackCall(
    "delegate",
    client.delegate(name, {
      keys: [pool, clock, score],
      temporary: [`unit/${table}/${round}/`],
      standby: !process.env.NO_STANDBY,
      reassign: round % 2 === 0,
      autoResume: true,
      fees: [0, 1].map((seat) => ({ source: getWallet(seat), target: pool, amount: 10 })),
      durationMs: (table + round) % 7 === 0 ? 5000 : 600_000,
    }),
    name,
  );
  game.addListener((event) => {
    if (event.type === "rolled_back") send({ rollback: name });
    if (event.type === "failed_over") countEvent(event.type);
  });
  try {
    send({ token: game.issueToken(1, { rules: [{ allow: "increase", keys: [score] }] }), name });
    const item = `item/${(table * 5 + round) % ITEM_COUNT}`,
      seat = `seat/${table}`;
    for (let tick = Number(game.state.getInteger(clock)); tick < 60; tick++) {
      const transaction = new Transaction()
        .add(clock, 1)
        .put(`unit/${table}/${round}/${tick % 9}`, `${tick}`)
        .delete(`unit/${table}/${round}/${(tick + 4) % 9}`);
      if (tick === 10)
        await trackCall(
          "join",
          game.addKeys([seat], {
            fees: [{ source: getWallet(2), target: pool, amount: 10 }],
            requestId: "late",
          }),
          name,
        );
      if (tick === 20) await trackCall("add item", game.addKeys([item]), name).catch(() => {});
      if (tick === 40 && (await trackCall("read", game.read(), name)).keys.includes(item))
        transaction.put(item, getWallet(0)).release(item);
      const applied = await trackCall("tick", game.apply(transaction), name);
      trackCall("commit", applied.committed, name).catch(() => {});
      await sleep(100);
    }
    if ((table + round) % 5 === 0) await trackCall("abandon", game.abandon(), name);
    else await trackCall("finish", game.finish(new Transaction(), getWallet(round % 3)), name);
  } finally {
    game.close();
  }
}

const roles = {
  lobby: () =>
    Promise.all(
      Array.from({ length: TABLE_COUNT }, async (_, table) => {
        for (let attempt = 0; attempt < 10_000; attempt++) {
          try {
            const stored = await client.read([`round/${table}`]);
            const round = Number(stored.getInteger(`round/${table}`));
            await runMatch(table, round).catch(() => sleep(200));
            const { end } = await client.getDelegation(`match/${table}/${round}`);
            if (end?.continuation.type === "terminal")
              await client.write(
                new Transaction().expectUnchanged(stored).add(`round/${table}`, 1),
              );
          } catch (error) {
            countEvent(`loop ${describeError(error)}`);
            await sleep(200);
          }
        }
      }),
    ),
  players() {
    const names = new Set();
    process.on("message", async ({ token, name }) => {
      if (names.has(name)) return;
      names.add(name);
      const match = await trackCall("join", client.join(token, { subscribe: true }), name).catch(
        () => void names.delete(name),
      );
      if (!match) return;
      let sequence = match.state.sequence,
        committedCount = 0,
        isClosed = false;
      match.addListener((event) => {
        if (event.type === "update" && event.state.sequence > sequence + 1)
          reportViolation(`${name} skips from ${sequence} to ${event.state.sequence}`);
        if (event.state) sequence = event.state.sequence;
        if (event.type === "rolled_back") match.acknowledgeRollback();
        if (event.type === "closed")
          ((isClosed = true), countEvent(`closed ${describeError(event.reason)}`));
      });
      const outcomes = [];
      for (let index = 0; !isClosed && index < 5000; index++) {
        const applied = await trackCall(
          "tick",
          match.apply(new Transaction().add(`${name}/score`, 1)),
          name,
        ).catch(() => {});
        if (applied)
          outcomes.push(
            trackCall("commit", applied.committed, name).then(
              () => committedCount++,
              () => {},
            ),
          );
        const state = index % 5 ? null : await match.read().catch(() => {});
        const formatState = (it) =>
          formatJson([...it.keys].sort().map((key) => [key, it.getText(key), it.getVersion(key)]));
        if (
          state?.sequence === match.state.sequence &&
          state.keys.length === match.state.keys.length
        ) {
          countEvent("mirror compared");
          if (formatState(state) !== formatState(match.state))
            reportViolation(`mirror ${formatState(match.state)}, executor ${formatState(state)}`);
        }
        await sleep(150);
      }
      await Promise.all(outcomes);
      send({ score: committedCount, name });
    });
  },
  marketplace: () =>
    Promise.all(
      Array.from({ length: 6 }, async () => {
        for (let attempt = 0; attempt < 10_000; attempt++) {
          const item = `item/${drawInteger(ITEM_COUNT)}`,
            buyer = `wallet/${drawInteger(WALLET_COUNT)}`;
          try {
            const seller = (await client.waitUntilWritable([item], 2000)).getText(item);
            // Each sale also counts itself, so that the checker can compute every balance.
            const sale = new Transaction()
              .expectValue(item, seller)
              .put(item, buyer)
              .credit(buyer, seller, 3)
              .add(`bought/${buyer}`, 1)
              .add(`sold/${seller}`, 1);
            await trackCall("sale", client.write(sale));
          } catch {
            await sleep(100);
          }
        }
      }),
    ),
  async spectator() {
    const formatRecord = (records, key) =>
      formatJson([
        records.getValue(key)?.join(),
        records.getValue(key) && records.getDelegation(key)?.number,
        records.getHeldCredit(key),
      ]);
    const ABSENT = formatJson([null, null, 0n]);
    for (let attempt = 0; attempt < 1000; attempt++) {
      try {
        const copy = new Map();
        let firstHeight, lastHeight;
        for await (const page of client.listRecords("")) {
          [firstHeight, lastHeight] = [firstHeight ?? page.height, page.height];
          for (const key of page.keys) copy.set(key, formatRecord(page, key));
        }
        for await (const { height, records } of client.watch({ prefix: "" }, firstHeight)) {
          for (const key of records.keys)
            (copy.delete(key), copy.set(key, formatRecord(records, key)));
          if (height < lastHeight) continue;
          const read = await client.read([...copy.keys()].slice(-1000), { minHeight: height });
          if (read.height !== height) continue;
          countEvent("copy compared");
          for (const key of read.keys.filter(
            (it) => formatRecord(read, it) !== (copy.get(it) ?? ABSENT),
          )) {
            reportViolation(
              `at ${height}, ${key} is ${copy.get(key)} in the copy and ${formatRecord(read, key)} in a read`,
            );
            copy.set(key, formatRecord(read, key));
          }
        }
      } catch (error) {
        countEvent(describeError(error));
        await sleep(200);
      }
    }
  },
};
await roles[role]();
