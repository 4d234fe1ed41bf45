// Errors of a first set-up, and the exit of a process.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { chmod, cp, mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { basename, dirname, join } from "node:path";
import { after, describe, test } from "node:test";
import { rootCertificates } from "node:tls";
import { promisify } from "node:util";
import { runInNewContext } from "node:vm";
import { parse } from "smol-toml";
import WebSocket from "ws";
import { Client, Transaction } from "../dist/index.js";
import { connect, loadProfile } from "../dist/node.js";
import { startFixture } from "./fixture.js";

const { cluster, client, createClient, stop } = await startFixture("--tls");
after(stop);

describe("a client", { concurrency: true, timeout: 120_000 }, () => {
  test("names a certificate that it does not trust", async () => {
    const createSocket = (url) => new WebSocket(url, { ca: rootCertificates[0] });
    const distrustful = await createClient({ createSocket, timeoutMs: 5000 });
    await assert.rejects(distrustful.read(["a"]), /certificate/);
  });

  test("refuses an option that no method has", async () => {
    await assert.rejects(client.attach("match", { readOnly: true }), /"readOnly" is unknown/);
    await assert.rejects(client.read(["a"], { minheight: 1 }), /"minheight" is unknown/);
    const options = { chainId: "00".repeat(8), ledgerUrls: [], timeout: 5 };
    assert.throws(() => new Client(options), /"timeout" is unknown/);
    for (const offsets of [{ offset: 8 }, 8]) {
      const transaction = new Transaction();
      assert.throws(() => transaction.transfer("a", "b", 1, offsets), { code: "invalid" });
      await assert.rejects(client.write(transaction), /an earlier operation/);
    }
  });

  test("refuses an option that only another method has", async () => {
    const game = await client.delegate("options", { keys: ["options"], durationMs: undefined });
    const expectRefusal = (name) => ({ code: "invalid", message: RegExp(`"${name}" is unknown`) });
    assert.throws(() => game.issueToken(1, { durationMs: 1 }), expectRefusal("durationMs"));
    assert.throws(() => game.issueToken(1, { slot: 2 }), expectRefusal("slot"));
    assert.throws(() => client.listRecords("a", { minHeight: 1 }), expectRefusal("minHeight"));
    for (const [name, call] of Object.entries({
      program: (options) => game.resume(options),
      timeoutMs: (options) => game.apply(new Transaction(), options),
      standby: (options) => client.attach("options", options),
      replay: (options) => client.join(game.issueObserverToken(), options),
      validityMs: (options) => client.delegate("other", options),
      keys: (options) => game.addKeys(["added"], options),
      toString: (options) => client.read(["a"], options),
    }))
      await assert.rejects(call({ [name]: 1 }), expectRefusal(name));
    await game.finish();
  });

  test("uses TLS for executors with any spelling of secure ledger URLs", async () => {
    const { ledgerUrls } = await loadProfile(cluster.profilePath);
    const respell = (scheme) => ledgerUrls.map((url) => `${url.replace("https", scheme)}/`);
    for (const scheme of ["wss", "HTTPS"]) {
      const other = await createClient({ ledgerUrls: respell(scheme) });
      await (await other.delegate(scheme, { keys: [scheme] })).finish();
    }
    for (const urls of [respell("ftp"), ["ledger:7100"], [...ledgerUrls, ...respell("http")]])
      await assert.rejects(createClient({ ledgerUrls: urls }), { code: "invalid" });
  });

  test("names the file and the cause of an invalid profile", async () => {
    const [text, path] = [await readFile(cluster.profilePath, "utf8"), `${cluster.profilePath}.2`];
    for (const [invalidText, cause] of [
      [text.replace(/^ca =/m, "authority ="), '"authority" is unknown'],
      [text.replace(/^key = .*/m, "key = 1"), "must be paths"],
      [text.replace(/^http = [^\]]*\]/m, ""), "expected http"],
      [`${text}[`, "TOML"],
    ]) {
      await writeFile(path, invalidText);
      await assert.rejects(loadProfile(path), { message: RegExp(`^${path}: .*${cause}`) });
    }
  });

  test("watches from its call on, not from the first iteration", async () => {
    const blocks = client.watch({ prefix: "watched" });
    await client.write(new Transaction().put("watched", runInNewContext("Uint8Array.of(1)")));
    const height = await client.getHeight();
    assert.ok((await blocks.next()).value.height <= height);
    await blocks.return();
  });

  test("names an argument that is out of range", async () => {
    const prefix = "p".repeat(2_000_000);
    await assert.rejects(client.listRecords(prefix).next(), { code: "too_large" });
    await assert.rejects(client.watch({ prefix }).next(), { code: "too_large" });
    const delegate = (options) => client.delegate("range", { keys: ["range"], ...options });
    await assert.rejects(delegate({ checkpointIntervalMs: 1e12 }), /checkpoint.interval/);
    await assert.rejects(delegate({ weight: 300 }), /weight is 300/);
    await assert.rejects(delegate({ slot: 1.5 }), /slot is 1.5/);
    await assert.rejects(delegate({ durationMs: NaN }), /durationMs is NaN/);
    await assert.rejects(delegate({ keys: "range" }), /keys must be a list/);
    const createSocket = (url) => new WebSocket(url);
    const options = { chainId: "00".repeat(8), ledgerUrls: ["http://127.0.0.1:1"], createSocket };
    assert.throws(() => new Client({ ...options, key: "secret" }), /key must be 64 hexadecimal/);
    assert.throws(() => new Client({ ...options, ledgerUrls: [] }), /ledgerUrls is empty/);
  });

  test("names a missing WebSocket at once", async () => {
    const script = `
      import { Client } from ${JSON.stringify(new URL("../dist/index.js", import.meta.url))};
      delete globalThis.WebSocket;
      new Client({ chainId: "00".repeat(8), ledgerUrls: ["${cluster.getNode("ledger-1").http}"] });`;
    const run = promisify(execFile)(process.execPath, ["--input-type=module", "--eval", script]);
    await assert.rejects(run, /no WebSocket: pass createSocket/);
  });

  test("refuses a key file that other users can read", async (context) => {
    const directory = await mkdtemp(join(tmpdir(), "leasehold-"));
    context.after(() => rm(directory, { recursive: true }));
    const { key, ca } = parse(await readFile(cluster.profilePath, "utf8"));
    for (const file of [key, ca, basename(cluster.profilePath)])
      await cp(join(dirname(cluster.profilePath), file), join(directory, file));
    await chmod(join(directory, key), 0o644);
    await assert.rejects(connect(join(directory, basename(cluster.profilePath))), /mode 644/);
  });

  test("lets Node exit after close while its executor is paused", async (context) => {
    const { pid } = cluster.getNode("executor-2");
    context.after(() => process.kill(pid, "SIGCONT"));
    const script = `
      import { connect } from ${JSON.stringify(new URL("../dist/node.js", import.meta.url))};
      const client = await connect(${JSON.stringify(cluster.profilePath)});
      await connect(${JSON.stringify(cluster.profilePath)}); // Neither used nor closed.
      await client.delegate("exit", { keys: ["exit"], executor: "executor-2" });
      process.kill(${pid}, "SIGSTOP");
      client.close();
      setTimeout(() => process.exit(1), 20_000).unref();`;
    await promisify(execFile)(process.execPath, ["--input-type=module", "--eval", script]);
  });
});
