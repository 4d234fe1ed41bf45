/** A cluster with two relays, and spectators that record their events. */
import { Transaction, getTime, waitUntil } from "./case.mjs";
import { Cluster } from "./cluster.mjs";
import { setRules } from "./firewall.mjs";

export async function startRelayCluster(options = {}) {
  const cluster = await Cluster.start({ executorCount: 2, relayCount: 2, genesis: {}, ...options });
  return { cluster, client: await cluster.connect(), relay: cluster.relays[0] };
}

export async function countSpectators(relay) {
  const metrics = await (await fetch(`${relay.http}/metrics`)).text();
  return Number(/^leasehold_relay_spectators (\S+)/m.exec(metrics)[1]);
}

/** Silently drops the packets that `relay` exchanges with `nodes`. */
export function cutRelay(relay, nodes) {
  const ports = `{ ${nodes.map((node) => node.clientPort)} }`;
  setRules([`meta skgid ${relay.groupId} tcp dport ${ports} ct mark set 1`, "ct mark 1 drop"]);
}

/** Adds 1 to `key` ten times a second. */
export function startTicks(game, key) {
  const applyTick = () => game.apply(new Transaction().add(key, 1)).catch(() => {});
  return setInterval(applyTick, 100);
}

/** Returns `{ handle, events }`. Each event has its arrival `time`, in seconds. */
export async function joinSpectator(cluster, token, options = {}) {
  const client = cluster.createClient({ key: undefined, ...options });
  const spectator = { handle: await client.join(token, { subscribe: true }), events: [] };
  spectator.handle.addListener((event) => spectator.events.push({ ...event, time: getTime() }));
  return spectator;
}

/** Adds spectators until `relay` has `count` of them, and returns all. */
export async function fillRelay(cluster, relay, token, count = 2) {
  const spectators = [];
  await waitUntil(`${count} spectators on ${relay.name}`, 60_000, async () => {
    spectators.push(await joinSpectator(cluster, token));
    return (await countSpectators(relay)) >= count;
  });
  return spectators;
}

export const listEvents = ({ events }, type) => events.filter((event) => event.type === type);

/** Returns the longest time since `startTime` in which one of `spectators` got no update. */
export function measurePause(spectators, startTime) {
  const pauses = spectators.flatMap((spectator) => {
    const updateTimes = listEvents(spectator, "update").map((event) => event.time);
    const times = [startTime, ...updateTimes.filter((time) => time > startTime), getTime()];
    return times.slice(1).map((time, index) => time - times[index]);
  });
  return Math.max(...pauses);
}
