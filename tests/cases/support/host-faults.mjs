/** Matches with counters, and name servers. */
import dgram from "node:dgram";
import { once } from "node:events";
import fs from "node:fs";
import { Transaction, runShell, sleep, withTimeout } from "./case.mjs";
import { replaceInFile } from "./cluster.mjs";

/** Adds 1 to the record `name` every 50 ms. Returns counters that it keeps updating. */
export async function startMatch(client, name, options = {}) {
  const handle = await client.delegate(name, { keys: [name], autoRevoke: false, ...options });
  const match = {
    name,
    handle,
    appliedCount: 0,
    committedCount: 0,
    rolledBackCount: 0,
    maxLatencyMs: 0,
  };
  (async () => {
    while (!match.isStopped) {
      const startTime = performance.now();
      const applied = await handle.apply(new Transaction().add(name, 1));
      match.maxLatencyMs = Math.max(match.maxLatencyMs, Math.round(performance.now() - startTime));
      match.appliedCount += 1;
      applied.committed.then(
        () => (match.committedCount += 1),
        () => (match.rolledBackCount += 1),
      );
      await sleep(50);
    }
  })().catch((error) => (match.error = error.code));
  return match;
}

export const describeMatch = ({ handle, isStopped, ...counters }) => JSON.stringify(counters);

/** Finishes `match`, and returns whether the ledger has exactly its applied transactions. */
export async function finishAndCheck(client, match) {
  match.isStopped = true;
  await sleep(200);
  await withTimeout(match.handle.finish(new Transaction()), 30000).catch(
    (error) => (match.error ??= error.code),
  );
  match.ledgerValue = await client.read([match.name]).then(
    (records) => Number(records.getInteger(match.name)),
    (error) => error.code,
  );
  return !match.error && match.rolledBackCount === 0 && match.ledgerValue === match.appliedCount;
}

/** Replaces a file in this mount namespace. */
export function overrideFile(cluster, target, contents) {
  const source = `${cluster.directory}/${target.replaceAll("/", "-")}`;
  const isMounted = fs.existsSync(source);
  fs.writeFileSync(source, contents);
  if (!isMounted) runShell(`mount --bind ${source} ${target}`);
}

/** Makes the address lists in `configPath` name each voter as `NAME.example.net`. */
export function useHostNames(cluster, configPath) {
  for (const voter of cluster.voters) {
    const ports = [voter.peerPort, voter.clientPort, new URL(voter.http).port].join("|");
    replaceInFile(
      configPath,
      new RegExp(`127.0.0.1:(${ports})",`, "g"),
      `${voter.name}.example.net:$1",`,
    );
  }
}

/** Answers every A query with 127.0.0.1. The caller may set `isSilent`, `silentName` and `delayMs` on the result. */
export async function startNameServer(address) {
  const server = { isSilent: false, delayMs: 0 };
  const socket = dgram.createSocket("udp4", (query, sender) => {
    if (server.isSilent || (server.silentName && query.includes(server.silentName))) return;
    const questionEnd = query.indexOf(0, 12) + 5;
    const isAddressQuery = query.readUInt16BE(questionEnd - 4) === 1;
    const header = [query[0], query[1], 0x81, 0x80, 0, 1, 0, Number(isAddressQuery), 0, 0, 0, 0];
    const answer = isAddressQuery ? [0xc0, 12, 0, 1, 0, 1, 0, 0, 14, 16, 0, 4, 127, 0, 0, 1] : [];
    const response = Buffer.from([...header, ...query.subarray(12, questionEnd), ...answer]);
    setTimeout(() => socket.send(response, sender.port, sender.address), server.delayMs);
  });
  await once(socket.bind(53, address), "listening");
  return server;
}

/** Starts two name servers, and lists them in this mount namespace's resolv.conf with default options. */
export async function startNameServers(cluster) {
  const addresses = ["127.0.0.61", "127.0.0.62"];
  overrideFile(
    cluster,
    "/etc/resolv.conf",
    addresses.map((address) => `nameserver ${address}\n`).join(""),
  );
  return Promise.all(addresses.map(startNameServer));
}
