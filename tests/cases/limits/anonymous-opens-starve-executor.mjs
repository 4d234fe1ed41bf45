// A client without a key or a token must not keep a match server from its executor.
// 1,000 connections of one host each send 128 KiB of `Open` requests whose token has a wrong signature.
// Trigger: each request has its own frame. With --control, the same requests share one frame.
import { generateKeyPairSync, sign } from "node:crypto";
import { Transaction, createVerdict, isControl, runCase, sleep } from "../support/case.mjs";
import { Cluster } from "../support/cluster.mjs";
import { Connection, encode, encodeOpen } from "../support/wire.mjs";

await runCase({ timeoutMs: 170_000, ignoresRejections: true }, async () => {
  const cluster = await Cluster.start();
  const owner = await cluster.connect();
  const match = await owner.delegate("match", { keys: ["score"], executor: "executor-1" });
  let longestPauseMs = 0;
  const startTimes = new Set();
  const ticker = setInterval(async () => {
    const start = Date.now();
    startTimes.add(start);
    await match.apply(new Transaction().add("score", 1)).catch(() => {});
    startTimes.delete(start);
    longestPauseMs = Math.max(longestPauseMs, Date.now() - start);
  }, 100);

  // The request needs only what `GET /v1/delegations/NUMBER` shows to anyone.
  const { chainId } = cluster.profile;
  const { publicKey, privateKey } = generateKeyPairSync("ed25519");
  const signer = publicKey.export({ format: "der", type: "spki" }).subarray(-32);
  const token = encode(
    3,
    Buffer.from(chainId, "hex"),
    signer,
    1,
    2,
    1,
    sign(null, Buffer.from("other"), privateKey),
  ).toString("hex");
  const open = encodeOpen({ channel: 0, assignment: match.assignment, token });
  const requests = Array(1074).fill(open);
  const toFrame = (payload) =>
    Buffer.concat([new Uint8Array(Uint32Array.of(payload.length).buffer), payload]);
  const output = isControl
    ? toFrame(Buffer.concat(requests))
    : Buffer.concat(requests.map(toFrame));

  const connections = [];
  for (let index = 0; index < 1000; index++) {
    connections.push(
      Object.assign(await Connection.open(cluster.getNode("executor-1").address, chainId), {
        keepsPayloads: false,
      }),
    );
  }
  await sleep(1000);
  for (const connection of connections) connection.socket.write(output);
  await sleep(30_000);
  clearInterval(ticker);

  longestPauseMs = Math.max(longestPauseMs, ...[...startTimes].map((start) => Date.now() - start));
  const { state, reason } = await cluster.getJson(`/v1/delegations/${match.assignment.origin}`);
  const summary = `the match is ${state} (${reason}), and a transaction waited ${longestPauseMs} ms for its answer`;
  console.log(summary);
  return createVerdict(
    state !== "active" || longestPauseMs >= 3000 ? [summary] : [],
    "the match was neither paused for 3 s nor revoked",
  );
});
