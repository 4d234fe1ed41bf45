/** WebSockets for Node, whose defaults fail with a silent name server or a distant host. */

import dns, { type LookupAddress } from "node:dns";
import type { LookupFunction } from "node:net";
import NodeWebSocket from "ws";
import { sleep } from "./async.js";

/** A lookup that takes longer is replaced by the host's last addresses. */
const LOOKUP_DELAY_MS = 100;
/** Node abandons each of a host's addresses but the last after this long. Failures cycle through them. */
const ATTEMPT_TIMEOUTS_MS = [250, 1000, 2500];

interface Host {
  /** Lookups cannot be cancelled, and Node runs two at a time, so each host has at most one. */
  lookup?: Promise<LookupAddress[]>;
  lastAddresses?: LookupAddress[];
  failureCount: number;
}

/** Shared by all clients, as Node's threads for lookups are. */
const hosts = new Map<string, Host>();

function getHost(name: string): Host {
  const host = hosts.get(name) ?? { failureCount: 0 };
  hosts.set(name, host);
  return host;
}

async function resolveHost(name: string, hints?: number): Promise<LookupAddress[]> {
  const host = getHost(name);
  host.lookup ??= dns.promises
    .lookup(name, { all: true, hints })
    .then((addresses) => (host.lastAddresses = addresses))
    .finally(() => (host.lookup = undefined));
  const { lookup, lastAddresses } = host;
  if (!lastAddresses) return lookup;
  return Promise.race([lookup, sleep(LOOKUP_DELAY_MS)]).then(
    (addresses) => addresses ?? lastAddresses,
    () => lastAddresses,
  );
}

/** `autoSelectFamily` always asks for all addresses. */
const lookUpHost: LookupFunction = (name, { hints }, callback) => {
  resolveHost(name, hints).then(
    (addresses) => {
      // Node keeps the first address that accepts TCP, also if its handshake then fails. Each
      // timeout gets a turn before the next address comes first.
      const round = Math.floor(getHost(name).failureCount / ATTEMPT_TIMEOUTS_MS.length);
      const index = round % addresses.length;
      callback(null, [...addresses.slice(index), ...addresses.slice(0, index)]);
    },
    (error: unknown) => {
      callback(error as NodeJS.ErrnoException, []);
    },
  );
};

export function createNodeSocket(url: string, ca?: string): WebSocket {
  const host = getHost(new URL(url).hostname);
  const { failureCount } = host;
  const options = {
    ca,
    perMessageDeflate: false,
    lookup: lookUpHost,
    autoSelectFamily: true,
    autoSelectFamilyAttemptTimeout: ATTEMPT_TIMEOUTS_MS[failureCount % ATTEMPT_TIMEOUTS_MS.length],
  };
  const socket = new NodeWebSocket(url, options);
  const countFailure = (): void => {
    host.failureCount = failureCount + 1;
  };
  socket.once("error", countFailure).once("open", () => socket.off("error", countFailure));
  return socket as unknown as WebSocket;
}
