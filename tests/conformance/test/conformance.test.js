import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFile, writeFile } from "node:fs/promises";
import { after, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { DevCluster } from "@leasehold/client/node";
import { BINARY, SDKS, startAdapter } from "../adapters.js";

const toHex = (text) => Buffer.from(text).toString("hex");
const toInteger = (integer) => toHex(BigUint64Array.of(BigInt(integer)).buffer);
const TALLY_PROGRAM = fileURLToPath(
  new URL("../../../examples/assemblyscript/tally.wasm", import.meta.url),
);
const RACE_PROGRAM = fileURLToPath(
  new URL("../../../crates/program/examples/race.wasm", import.meta.url),
);
/** So long that only an explicit request commits. */
const NO_CHECKPOINTS = "interval_ms=1000000";

/** Returns functions that start an adapter with the owner's key, and one without a key. */
async function startCluster(cleanUp, ...options) {
  const cluster = await DevCluster.start(BINARY, options);
  cleanUp(() => cluster.stop());
  const keylessPath = cluster.profilePath.replace("client.toml", "keyless.toml");
  const profile = await readFile(cluster.profilePath, "utf8");
  await writeFile(keylessPath, profile.replace(/^key = .*$/m, ""));
  return {
    cluster,
    startOwner: (context, sdk) => startAdapter(context, sdk, cluster.profilePath),
    startGuest: (context, sdk) => startAdapter(context, sdk, keylessPath),
  };
}

const healthy = await startCluster(after, "--tls");
const { startOwner, startGuest } = healthy;

describe("on a healthy cluster", { concurrency: 3, timeout: 300_000 }, () => {
  for (const sdk of SDKS) {
    test(`${sdk} writes and reads the ledger with every operation`, async (context) => {
      const run = await startOwner(context, sdk);
      const [text, from, to] = ["é€", "from", "to"].map((name) => `${sdk}/${name}`);
      const amount = 2n ** 63n - 1n;
      const version = await run(
        `write expect_absent:${text} put:${text}:hello add:${from}:${amount}`,
      );
      await run(`write expect_version:${text}:${version} patch:${text}:1:a add:${from}:${amount}`);
      await run(
        `write expect_value:${text}:hallo transfer:${from}:${to}:${amount + 5n} add:${to}:-2`,
      );
      const expected = [toHex("hallo"), toInteger(amount - 5n), toInteger(amount + 3n)];
      assert.equal(await run(`read ${text} ${from} ${to}`), expected.join(" "));
      await assert.rejects(run(`write delete:${to} expect_version:${text}:${version}`), {
        code: "operation_failed",
      });
      await run(`write delete:${text}`);
      assert.equal(await run(`read ${text} ${to}`), `- ${expected[2]}`);
      await assert.rejects(run(`read ${"k".repeat(257)}`), { code: "too_large" });
      const guest = await startGuest(context, sdk);
      await assert.rejects(guest(`write delete:${to}`), { code: "unauthorized" });
      await assert.rejects(guest("join game 00"), { code: "malformed" });
    });

    test(`${sdk} serves a match to a player and a spectator of each SDK`, async (context) => {
      const run = await startOwner(context, sdk);
      const [name, board, wallet, pool] = ["match", "board", "wallet", "pool"].map(
        (suffix) => `${sdk}/${suffix}`,
      );
      const delegate = `delegate game ${name} ${board},${wallet},${pool} subscribe`;
      const number = await run(`${delegate} add:${wallet}:100 transfer:${wallet}:${pool}:10`);
      await assert.rejects(run(`write delete:${wallet}`), { code: "delegated" });
      for (const [index, guestSdk] of SDKS.entries()) {
        const [guest, slot] = [await startGuest(context, guestSdk), index + 1];
        assert.equal(
          await guest(`join player ${await run(`token game ${slot} ${board}`)}`),
          number,
        );
        await guest(`join spectator ${await run("observer_token game")}`);
        assert.equal(await guest(`apply player put:${board}:${guestSdk}`), String(slot));
        await assert.rejects(guest(`apply player put:${pool}:mine`), { code: "unauthorized" });
        await assert.rejects(guest(`apply spectator put:${board}:mine`), { code: "unauthorized" });
        assert.equal(await guest("event spectator update"), `${slot} ${board}`);
        assert.equal(await run("event game update"), `${slot} ${board}`);
        const values = [toHex(guestSdk), toInteger(90), toInteger(10)];
        assert.equal(await guest("state spectator"), [slot, ...values].join(" "));
        await guest("commit player");
        assert.equal(await guest(`read ${board}`), toHex(guestSdk));
      }
      await assert.rejects(run(`apply game add:${pool}:-11`), { code: "operation_failed" });
      await assert.rejects(run("apply game put:other:value"), { code: "invalid" });
      await run(`finish game winner transfer:${pool}:${wallet}:10`);
      assert.equal(await run("event game ended"), "finished");
      assert.equal(await run("event game closed"), "stale_delegation");
      assert.equal(await run(`outcome ${name}`), `finished ${toHex("winner")}`);
      assert.equal(await run(`read ${wallet}`), toInteger(100));
    });

    test(`${sdk} renews a player's token, and gives its slot to another`, async (context) => {
      const [run, guest] = [await startOwner(context, sdk), await startGuest(context, sdk)];
      const [key, board] = [`${sdk}/seat`, `${sdk}/seat/board`];
      await run(`delegate game ${key} ${key},${board} interval_ms=1000`);
      await guest(`join first ${await run(`token game 1 ${key}`)}`);
      const otherToken = await run(`token game 2 ${board}`);
      await assert.rejects(guest(`renew_token first ${otherToken}`), { code: "invalid" });
      await guest(`renew_token first ${await run(`token game 1 ${board}`)}`);
      assert.equal(await guest(`apply first put:${board}:ann`), "1");
      assert.equal(await run("reset_slot game 1"), "1");
      await assert.rejects(guest(`apply first put:${board}:late`), { code: "unauthorized" });
      await guest(`join second ${await run(`token game 1 ${board}`)}`);
      assert.equal(await guest(`apply second put:${board}:bob`), "2");
    });

    test(`${sdk} reports the presence of a player of each SDK, and exchanges messages`, async (context) => {
      const [run, key] = [await startOwner(context, sdk), `${sdk}/chat`];
      await run(`delegate game ${key} ${key} subscribe`);
      for (const [index, guestSdk] of SDKS.entries()) {
        const [guest, slot] = [await startGuest(context, guestSdk), index + 1];
        await guest(`join player ${await run(`sender_token game ${slot}`)}`);
        await guest(`join spectator ${await run("observer_token game")}`);
        assert.equal(await run("event game presence"), `${slot} true`);
        assert.equal(await guest("event player presence"), "0 true");
        assert.equal(await run("connected game"), String(slot));
        assert.equal(await guest("connected spectator"), "");

        await run(`send game whisper ${slot}`);
        await run("send game commentary observers");
        await guest("send player hé€");
        assert.equal(await guest("event player message"), "0 whisper");
        assert.equal(await guest("event player message"), `${slot} hé€`);
        assert.equal(await guest("event spectator message"), "0 commentary");
        assert.equal(await guest("event spectator message"), `${slot} hé€`);
        assert.equal(await run("event game message"), `${slot} hé€`);

        await assert.rejects(guest("send spectator text"), { code: "unauthorized" });
        await assert.rejects(guest("send player text 64"), { code: "too_large" });
        await assert.rejects(guest(`send player ${"x".repeat(16_385)}`), { code: "too_large" });
        await guest("leave player");
        assert.equal(await run("event game presence"), `${slot} false`);
      }
      await run(`join silent ${await run(`token game 9 ${key}`)}`);
      await assert.rejects(run("send silent text"), { code: "unauthorized" });
    });

    test(`${sdk} reads a private record as its owner, and as a guest after the outcome`, async (context) => {
      const [run, guest] = [await startOwner(context, sdk), await startGuest(context, sdk)];
      const key = `${sdk}/private/hand`;
      await run(`delegate game ${key} ${key} private=${sdk}/private/ put:${key}:ace`);
      assert.equal(await run(`is_private ${key}`), "false");
      assert.equal(await run(`read ${key}`), toHex("ace"));
      assert.equal(await guest(`is_private ${key}`), "true");
      assert.equal(await guest(`read ${key}`), "-");
      await run("finish game done");
      assert.equal(await guest(`read ${key}`), toHex("ace"));
    });

    test(`${sdk} charges a fee, credits a locked wallet, and refunds`, async (context) => {
      const run = await startOwner(context, sdk);
      const [wallet, first, second] = ["purse", "pot-1", "pot-2"].map((name) => `${sdk}/${name}`);
      await run(`write add:${wallet}:100`);
      for (const pool of [first, second])
        await run(`delegate ${pool} ${pool} ${pool} fee=${wallet}:${pool}:10`);
      const lock = await run(`delegate lock ${wallet} ${wallet} subscribe`);
      await run(`finish ${first} won credit:${first}:${wallet}:7`);
      assert.deepEqual(
        [await run(`read ${wallet}`), await run(`held ${wallet}`)],
        [toInteger(80), "7"],
      );
      assert.equal(await run(`hold_reason ${wallet}`), `locked ${lock} true`);
      await run("finish lock done");
      await run(`abandon ${second}`);
      await run(`write add:${wallet}:0`);
      assert.equal(await run(`read ${wallet} ${second}`), `${toInteger(97)} ${toInteger(0)}`);
    });

    test(`${sdk} takes a late fee once, and deletes temporary records`, async (context) => {
      const run = await startOwner(context, sdk);
      const names = ["wallet", "seat", "bank", "m/", "m/pool", "m/unit"];
      const [wallet, seat, bank, prefix, pool, unit] = names.map((name) => `${sdk}/late/${name}`);
      await run(`write add:${wallet}:100`);
      await run(`delegate game ${pool} ${pool} temporary=${prefix},remainder=${pool}:${bank}`);
      const join = (id) => run(`add_paying_key game ${seat} ${wallet} ${pool} 10 ${id}`);
      await join("first");
      await run(`apply game put:${unit}:archer release:${seat}`);
      await run("commit game");
      await assert.rejects(join("first"), { code: "already_added" });
      await join("second");
      await run(`finish game won credit:${pool}:${wallet}:15`);
      const expected = `${toInteger(95)} ${toInteger(5)} - -`;
      assert.equal(await run(`read ${wallet} ${bank} ${pool} ${unit}`), expected);
    });

    test(`${sdk} follows keys that enter and leave a match`, async (context) => {
      const run = await startOwner(context, sdk);
      const [first, late, prefix] = ["a", "b", "unit/"].map((name) => `${sdk}/keys/${name}`);
      await run(`delegate game ${first} ${first} subscribe,prefix=${prefix} put:${first}:1`);
      await run(`apply game put:${prefix}1:x put:${prefix}2:y`);
      await run(`add_keys game ${late} put:${late}:2`);
      assert.equal(await run("copy game"), `${first}=31 ${late}=32 ${prefix}1=78 ${prefix}2=79`);
      await run(`apply game delete:${prefix}1 put:${first}:3 release:${first} patch:${late}:0:4`);
      await run("commit game");
      assert.equal(await run("copy game"), `${late}=34 ${prefix}2=79`);
      await run(`write expect_value:${first}:3`);
      await assert.rejects(run(`write put:${prefix}3:z`), { code: "delegated" });
    });

    test(`${sdk} calls a program until it finishes the match`, async (context) => {
      const [run, key] = [await startOwner(context, sdk), `${sdk}/race`];
      await run(`delegate game ${key} ${key} program=${await run(`deploy ${RACE_PROGRAM}`)}`);
      await assert.rejects(run("call game teleport"), { code: "program_rejected" });
      for (let position = 0; position < 20;) {
        const [, roll, next] = /^rolled (\d), now at (\d+)$/.exec(await run("call game roll"));
        assert.equal(Number(next), (position += Number(roll)));
      }
      assert.equal(await run(`outcome ${key}`), `finished ${toHex(key)}`);
    });

    test(`${sdk} replaces the program of a running match`, async (context) => {
      const [run, key] = [await startOwner(context, sdk), `${sdk}/replaced`];
      const tally = await run(`deploy ${TALLY_PROGRAM}`);
      const race = await run(`deploy ${RACE_PROGRAM}`);
      await run(`delegate game ${key} ${key} program=${tally}`);
      await assert.rejects(run(`replace_program game ${"0".repeat(64)}`), { code: "not_found" });
      await run(`replace_program game ${race}`);
      assert.match(await run("call game roll"), /^rolled/);

      await run(`delegate starved ${key}-starved ${key}-starved program=${tally},fuel=1`);
      await assert.rejects(run(`replace_program starved ${race}`), { code: "program_rejected" });
    });

    test(`${sdk} passes a tick period of 60 Hz and a public seed exactly`, async (context) => {
      const [run, key, seed] = [await startOwner(context, sdk), `${sdk}/timer`, 2n ** 64n - 1n];
      const options = `program=${await run(`deploy ${RACE_PROGRAM}`)},tick_hz=60,seed=${seed}`;
      const number = await run(`delegate game ${key} ${key} ${options}`);
      const command = ["delegation", number, "--json", "--profile", healthy.cluster.profilePath];
      const view = JSON.parse((await promisify(execFile)(BINARY, command)).stdout);
      assert.ok(Math.abs(view.tick_period_ms - 1000 / 60) < 1e-3, `${view.tick_period_ms}`);
      assert.equal(view.random_seed, `${seed}`);
    });

    test(`${sdk} resumes a failed match with more fuel, and refunds one that it abandons`, async (context) => {
      const [run, wallet] = [await startOwner(context, sdk), `${sdk}/fuel-wallet`];
      const hash = await run(`deploy ${RACE_PROGRAM}`);
      await run(`write add:${wallet}:10`);
      const failMatch = async (name) => {
        const key = `${sdk}/${name}`;
        const options = `program=${hash},tick_hz=50,fuel=1,auto_resume,fee=${wallet}:${key}:5`;
        const number = await run(`delegate ${name} ${key} ${key} ${options}`);
        assert.equal(await run(`event ${name} ended`), "program_failed");
        return number;
      };
      const number = await failMatch("resumed");
      await assert.rejects(run(`resume_with ${number} ${"0".repeat(64)} 1`), { code: "not_found" });
      await run(`resume_with ${number} ${hash} 2000000`);
      await run(`attach second ${sdk}/resumed`);
      assert.match(await run("call second roll"), /^rolled/);

      await failMatch("abandoned");
      assert.equal(await run(`read ${wallet}`), toInteger(0));
      await run("abandon abandoned");
      assert.equal(await run(`read ${wallet}`), toInteger(5));
    });

    test(`${sdk} fences a holder, and revokes, resumes and abandons`, async (context) => {
      const [run, key] = [await startOwner(context, sdk), `${sdk}/owner`];
      await run(`delegate first ${key} ${key} auto_resume`);
      await run(`apply first add:${key}:1`);
      await run(`attach second ${key}`);
      await assert.rejects(run(`apply first add:${key}:1`), { code: "displaced" });
      await run("revoke second");
      assert.equal(await run("event second ended"), "revoked");
      await assert.rejects(run(`apply second add:${key}:1`), { code: "stale_delegation" });
      assert.equal(await run("resume second"), `1 ${toInteger(1)}`);
      await run("abandon second");
      assert.equal(await run(`outcome ${key}`), "abandoned");
    });
  }
});

describe("when an executor is killed", { concurrency: true, timeout: 300_000 }, async () => {
  const { cluster, startOwner, startGuest } = await startCluster(after);
  /** Every case waits for the others, so that one kill serves them all. */
  const waiters = [];
  let caseCount = 0;
  const waitForKill = () =>
    new Promise((resolve) => {
      if (waiters.push(resolve) < caseCount) return;
      cluster.signalNode("executor-1", "SIGKILL");
      for (const release of waiters) release();
    });
  const addCase = (name, run) => {
    caseCount++;
    test(name, run);
  };
  /** Leaves one committed increment and one that is only applied. */
  const startMatch = async (run, key, options) => {
    await run(`delegate game ${key} ${key} executor=executor-1,${NO_CHECKPOINTS},${options}`);
    await run(`apply game add:${key}:1`);
    await run("commit game");
    await run(`apply game add:${key}:1`);
  };

  for (const sdk of SDKS) {
    addCase(`${sdk} rolls back to the checkpoint, with its spectator`, async (context) => {
      const [run, guest] = [await startOwner(context, sdk), await startGuest(context, sdk)];
      const [key, kept] = [`${sdk}/revert`, `1 ${toInteger(1)}`];
      await startMatch(run, key, "auto_resume");
      await guest(`join spectator ${await run("observer_token game")}`);
      await waitForKill();
      while ((await guest("event spectator connection")) !== "reconnecting");
      assert.equal(await run("event game rolled_back"), kept);
      await assert.rejects(run("commit game"), { code: "rolled_back" });
      await assert.rejects(run(`apply game add:${key}:5`), { code: "rolled_back" });
      assert.equal(await run("acknowledge game"), kept);
      assert.equal(await run(`apply game add:${key}:5`), "2");
      assert.equal(await guest("event spectator rolled_back"), kept);
      assert.equal(await guest("state spectator"), `2 ${toInteger(6)}`);
    });

    addCase(
      `${sdk} fails over to a standby with its player, and loses nothing`,
      async (context) => {
        const [run, guest] = [await startOwner(context, sdk), await startGuest(context, sdk)];
        const [key, board] = [`${sdk}/failover`, `${sdk}/failover/board`];
        const options = `executor=executor-1,${NO_CHECKPOINTS},standby`;
        const number = await run(`delegate game ${key} ${key},${board} ${options}`);
        while ((await run(`placement ${key}`)) !== `${number} executor-1 executor-2`)
          await sleep(100);
        while ((await run("event game standby")) !== "executor-2");
        await guest(`join player ${await run(`token game 1 ${board}`)}`);
        await run(`apply game add:${key}:1`);
        await waitForKill();
        assert.equal(await guest(`apply player put:${board}:moved`), "2");
        assert.equal(await run("event game failed_over"), "executor-1 executor-2");
        assert.equal(await guest("event player failed_over"), "executor-1 executor-2");
        await run("commit game");
        assert.equal(await run("state game"), `2 ${toInteger(1)} ${toHex("moved")}`);
        assert.equal(await run(`placement ${key}`), `${number} executor-2 -`);
      },
    );

    addCase(`${sdk} follows the successor that the ledger assigns`, async (context) => {
      const [run, key] = [await startOwner(context, sdk), `${sdk}/reassign`];
      await startMatch(run, key, "reassign");
      await waitForKill();
      assert.equal(await run("event game rolled_back"), `1 ${toInteger(1)}`);
      await run("acknowledge game");
      assert.equal(await run(`apply game add:${key}:1`), "2");
    });

    addCase(
      `${sdk} reports a recovery until its timeout, and then the rollback`,
      async (context) => {
        const [run, key] = [await startOwner(context, sdk), `${sdk}/recovery`];
        await startMatch(run, key, "recovery_ms=8000");
        await waitForKill();
        while ((await run("event game connection")) !== "recovering");
        assert.equal(await run("event game rolled_back"), `1 ${toInteger(1)}`);
      },
    );

    addCase(`${sdk} refuses an input that it cannot send in time`, async (context) => {
      const [run, key] = [await startOwner(context, sdk), `${sdk}/stale`];
      await startMatch(run, key, "queue_ms=200");
      await waitForKill();
      while ((await run("event game connection")) !== "reconnecting");
      await assert.rejects(run(`apply game add:${key}:1`), { code: "unavailable" });
    });

    for (const option of ["auto_resume", "replay", "standby"]) {
      addCase(`${sdk} computes each move from its state, with ${option}`, async (context) => {
        const [run, key] = [await startOwner(context, sdk), `${sdk}/moves/${option}`];
        await startMatch(run, key, `subscribe,${option}`);
        while (option === "standby" && (await run("event game standby")) !== "executor-2");
        await run("copy game");
        const killed = waitForKill();
        while ((await run(`placement ${key}`)).split(" ")[1] === "executor-1") {
          await run(`increment game ${key} 5`);
          await sleep(100);
        }
        await killed;
        await run(`increment game ${key} 5`);
        // Each transaction adds 1, so a move from a lost or an outdated state breaks this equality.
        const [sequence, value] = (await run("state game")).split(" ");
        assert.equal(value, toInteger(sequence));
      });
    }

    addCase(`${sdk} replays what was not committed`, async (context) => {
      const [run, key] = [await startOwner(context, sdk), `${sdk}/replay`];
      await startMatch(run, key, "replay");
      await waitForKill();
      await run("event game replayed");
      await run("commit game");
      assert.equal(await run(`read ${key}`), toInteger(2));
    });
  }
});

describe("with two archives", { concurrency: 3, timeout: 300_000 }, () => {
  for (const sdk of SDKS) {
    test(`${sdk} follows changes and reads a key's history`, async (context) => {
      const archived = await startCluster(
        (stop) => context.after(stop),
        ..."--tls --executors 1 --archives 2".split(" "),
      );
      const run = await archived.startOwner(context, sdk);
      const guest = await archived.startGuest(context, sdk);
      const getHeight = (version) => version.split(".")[0];
      const amount = 2n ** 63n + 5n;
      const first = await run(
        `write put:item/é:a add:pool:${amount / 2n} add:pool:${amount / 2n + 1n}`,
      );
      const written = `item/é:${toHex("a")}:${first}`;
      assert.equal(await guest(`changes item/ - ${getHeight(first)}`), `${written}:existing:-:0`);

      const number = await run("delegate game match item/é,item/wallet subscribe");
      await run(`write credit:pool:item/wallet:${amount}`);
      await run("finish game won delete:item/é");
      const last = await run("write put:other:x");
      const [locked, removed] = [`${written}:lock:${number}:0`, "item/é:-:-:return:-:0"];
      const held = `item/wallet:-:-:payment:${number}:${amount}`;
      const paid = new RegExp(`^item/wallet:${toInteger(amount)}:[\\d.]+:\\w+:-:0$`);
      for (const archive of ["archive-1", "archive-2"]) {
        archived.cluster.signalNode(archive, "SIGSTOP");
        const words = (await guest(`changes item/ ${getHeight(first)} ${getHeight(last)}`)).split(
          " ",
        );
        assert.deepEqual(
          words.filter((word) => !paid.test(word)),
          [locked, held, removed],
        );
        assert.equal(words.length, 4);
        assert.equal(await guest("history item/é -"), `${written}:write:-:0 ${locked} ${removed}`);
        archived.cluster.signalNode(archive, "SIGCONT");
      }
      assert.equal(await guest(`history item/é ${getHeight(first)}`), `${locked} ${removed}`);
      await assert.rejects(guest("changes item/ 999999 999999"), { code: "height_not_reached" });

      // The values exceed one page.
      for (let index = 0; index < 20; index++)
        await run(`write put:large:${String(index).padEnd(60_000, "x")}`);
      assert.equal((await guest("history large -")).split(" ").length, 20);
    });

    test(`${sdk} reads a recording`, async (context) => {
      const archived = await startCluster(
        (stop) => context.after(stop),
        ..."--tls --executors 1 --archives 2".split(" "),
      );
      const run = await archived.startOwner(context, sdk);
      const guest = await archived.startGuest(context, sdk);
      await run("delegate game match é,score auto_resume,record put:é:a");
      await run("apply game put:score:1");
      await guest(`join player ${await run("token game 2 é")}`);
      await guest("apply player put:é:b");
      await run("add_keys game late");
      await run("revoke game");
      await run("event game ended");
      await run("resume game");
      const token = await run("observer_token game");
      const delayedToken = await run("observer_token game 600000");
      await run("finish game won put:late:c delete:score");
      const expected = [
        "0:-:-:0:score,é:score=-,é=61",
        "1:0:-:0:score:score=31,é=61",
        "2:2:-:0:é:score=31,é=62",
        "2:-:-:0:late:late=-,score=31,é=62",
        "3:0:-:0:late,score:late=63,score=-,é=62",
      ].join(" ");
      for (const archive of ["archive-1", "archive-2"]) {
        assert.equal(await run("recording match"), expected);
        archived.cluster.signalNode(archive, "SIGSTOP");
        assert.equal(await guest(`recording match ${token}`), expected);
        archived.cluster.signalNode(archive, "SIGCONT");
      }
      assert.equal(await guest(`recording match ${delayedToken}`), "");
      await assert.rejects(guest("recording match"), { code: "unauthorized" });
      await assert.rejects(run("recording other"), { code: "not_found" });

      await run(`delegate race race runner record,program=${await run(`deploy ${RACE_PROGRAM}`)}`);
      await run("call race roll");
      await run("finish race won");
      assert.match(await run("recording race"), new RegExp(` \\d+:0:${toHex("roll")}:0:runner:`));

      // The values exceed one page.
      await run("delegate large large large record");
      for (let index = 0; index < 20; index++)
        await run(`apply large put:large:${String(index % 10).repeat(60_000)}`);
      await run("commit large");
      assert.equal((await run("recording large")).split(" ").length, 21);
    });

    test(`${sdk} says how to add an archive`, async (context) => {
      const guest = await startGuest(context, sdk);
      await assert.rejects(guest("changes item/ - 1"), /error invalid .*--archives 1/);
      await assert.rejects(guest("history key -"), /error invalid .*--archives 1/);
      const run = await startOwner(context, sdk);
      await assert.rejects(run("recording match"), /error invalid .*--archives 1/);
      await assert.rejects(run(`delegate game match ${sdk} record`), /error invalid .*an archive/);
    });
  }
});
