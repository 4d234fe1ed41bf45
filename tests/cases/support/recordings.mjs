/** A cluster with archives, and readers of its recordings. */
import { Transaction, describeResult, settle } from "./case.mjs";
import { Cluster } from "./cluster.mjs";

export async function startArchiveCluster(options = {}) {
  const cluster = await Cluster.start({
    executorCount: 2,
    archiveCount: 1,
    genesis: {},
    ...options,
  });
  return { cluster, client: await cluster.connect() };
}

/** Returns the frames up to the end of the read, its error or `timeoutMs`, and which of these occurred. */
export async function readFrames(client, name, options = {}, timeoutMs = 45_000) {
  const frames = [];
  const collectFrames = async () => {
    for await (const frame of client.readRecording(name, options)) frames.push(frame);
  };
  const result = describeResult(await settle(collectFrames(), timeoutMs));
  return { frames, result };
}

/** Returns the present records of `state`, sorted by key, with hexadecimal values. */
export function formatRecords({ keys, values }) {
  const formatRecord = (key, index) =>
    values[index] ? [`${key}=${Buffer.from(values[index]).toString("hex")}`] : [];
  return keys.flatMap(formatRecord).sort().join(" ");
}

export async function commitIncrement(game, key) {
  await (
    await game.apply(new Transaction().add(key, 1))
  ).committed;
}

export async function findExecutor(cluster, client, name) {
  return cluster.getNode((await client.getDelegation(name)).executor);
}

/** Returns the nft rules that drop the packets between `archive` and the voters. Clients still reach it. */
export function listCutRules(cluster, archive) {
  const ports = `{ ${cluster.voters.flatMap((voter) => [voter.peerPort, voter.clientPort])} }`;
  return [
    `meta skgid ${archive.groupId} tcp dport ${ports} ct mark set 1`,
    `tcp dport ${archive.peerPort} ct mark set 1`,
    "ct mark 1 drop",
  ];
}
