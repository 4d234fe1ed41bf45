import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { issueTicket, logIn, openMatch, payWinner, recordOutcomes } from "../examples/backend.js";
import { playMove } from "../examples/player.js";
import { startFixture, waitUntil } from "./fixture.js";

const MATCH = { name: "match/42", players: ["ann", "bob"] };
const EXECUTOR = "executor-1";

const readText = (path) => readFileSync(new URL(path, import.meta.url), "utf8");

async function readBalances(client) {
  const keys = ["wallet/ann", "wallet/bob", "match/42/pool"];
  const records = await client.read(keys);
  return keys.map((key) => Number(records.getInteger(key)));
}

/** Starts a cluster with one executor, so the match has no standby and a crash rolls it back. */
async function startMatch(context) {
  const fixture = await startFixture("--executors", "1");
  context.after(fixture.stop);
  for (const player of [...MATCH.players, "ann"]) await logIn(fixture.client, player);
  const game = await openMatch(fixture.client, MATCH);
  assert.deepEqual(await readBalances(fixture.client), [90, 90, 20]);
  const tickets = MATCH.players.map((player) => issueTicket(game, MATCH, player));
  return { ...fixture, game, tickets, guest: await fixture.createClient({ key: undefined }) };
}

function isRunning(pid) {
  try {
    return process.kill(pid, 0);
  } catch {
    return false;
  }
}

async function restartExecutor(cluster) {
  cluster.signalNode(EXECUTOR, "SIGKILL");
  await waitUntil("the executor's exit", () => !isRunning(cluster.getNode(EXECUTOR).pid));
  await cluster.restartNode(EXECUTOR);
}

/** Crashes the executor during the first call of `method`. Resolves to that call's error code. */
function crashDuringCall(cluster, game, method) {
  return new Promise((resolve) => {
    game[method] = async (...parameters) => {
      delete game[method];
      cluster.signalNode(EXECUTOR, "SIGSTOP");
      const call = game[method](...parameters);
      resolve(call.catch((error) => error.code));
      await sleep(200);
      await restartExecutor(cluster);
      return call;
    };
  });
}

describe("the guide from login to payout", { concurrency: 2, timeout: 300_000 }, () => {
  test("quotes only code from the examples", () => {
    const examples = readText("../examples/backend.js") + readText("../examples/player.js");
    const guide = readText("../../../docs/guides/login-to-payout.md");
    const blocks = [...guide.matchAll(/```js\n(.*?)```/gs)];
    assert.ok(blocks.length >= 6);
    for (const [, block] of blocks) assert.ok(examples.includes(block), block);
  });

  test("charges and pays once although the backend restarts three times", async (context) => {
    const { cluster, client, createClient, tickets, guest } = await startMatch(context);
    client.close();
    await playMove(guest, tickets[0], "heads");
    const second = await createClient();
    await openMatch(second, MATCH);
    second.close();

    // The match reverts while no backend runs.
    await restartExecutor(cluster);
    await waitUntil("the revert", async () => (await guest.getDelegation(1)).end);
    const third = await createClient();
    const winner = payWinner(await openMatch(third, MATCH), MATCH);
    await playMove(guest, tickets[1], "tails");
    assert.equal(await winner, "bob");
    third.close();

    const fourth = await createClient();
    await assert.rejects(openMatch(fourth, MATCH), { code: "stale_delegation" });
    assert.deepEqual(await readBalances(fourth), [90, 110, 0]);
    const stop = new Error("the test stops the feed");
    const saveOutcome = (name, { type, value }) => {
      assert.deepEqual(
        [name, type, Buffer.from(value).toString()],
        [MATCH.name, "finished", "bob"],
      );
      throw stop;
    };
    await assert.rejects(recordOutcomes(fourth, { saveOutcome }), (error) => error === stop);
  });

  test("pays once although a move and the payout roll back", async (context) => {
    const { cluster, client, game, tickets, guest } = await startMatch(context);
    const finishError = crashDuringCall(cluster, game, "finish");
    const winner = payWinner(game, MATCH);
    const player = await guest.join(tickets[0].token);
    const moveError = crashDuringCall(cluster, player, "apply");
    await playMove({ join: () => player }, tickets[0], "heads");
    await playMove(guest, tickets[1], "heads");

    assert.equal(await winner, "ann");
    assert.deepEqual([await moveError, await finishError], ["rolled_back", "rolled_back"]);
    assert.deepEqual(await readBalances(client), [110, 90, 0]);
  });

  test("refunds the fees of an abandoned match", async (context) => {
    const { client, game } = await startMatch(context);
    await game.abandon();
    assert.deepEqual(await readBalances(client), [100, 100, 0]);
  });
});
