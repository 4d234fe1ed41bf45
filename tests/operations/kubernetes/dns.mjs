// The cluster's DNS, from its EndpointSlices. Like a real one, it caches answers, also negative ones.
import dgram from "node:dgram";
import { callApi } from "./api.mjs";

export const DNS_ADDRESS = "10.213.0.1";
const CACHE_MS = 2000;
const [HEADER_BYTES, TYPE_A, NAME_ERROR] = [12, 1, 3];

/** The load balancer's name resolves to the pods behind it. */
const ALIASES = { "play.example.net": "leasehold-proxy.leasehold.svc.cluster.local" };

let records = {};
const cache = new Map();

export async function refreshRecords() {
  const { items } = await callApi("/apis/discovery.k8s.io/v1/endpointslices");
  records = { "kube-dns.kube-system.svc.cluster.local": [DNS_ADDRESS] };
  for (const { metadata, endpoints } of items) {
    const service = metadata.labels["kubernetes.io/service-name"];
    const domain = `${service}.${metadata.namespace}.svc.cluster.local`;
    for (const { addresses, hostname, conditions } of endpoints ?? []) {
      if (!conditions.ready) continue;
      (records[domain] ??= []).push(...addresses);
      if (hostname) records[`${hostname}.${domain}`] = addresses;
    }
  }
}

function findAddresses(name) {
  if (!(cache.get(name)?.expiryMs > performance.now())) {
    const addresses = records[ALIASES[name] ?? name] ?? [];
    cache.set(name, { addresses, expiryMs: performance.now() + CACHE_MS });
  }
  return cache.get(name).addresses;
}

function answerQuery(query) {
  const labels = [];
  let offset = HEADER_BYTES;
  for (; query[offset] > 0; offset += query[offset] + 1) {
    labels.push(query.toString("ascii", offset + 1, offset + 1 + query[offset]));
  }
  const addresses = findAddresses(labels.join(".").toLowerCase());
  const answers = query.readUInt16BE(offset + 1) === TYPE_A ? addresses : [];
  const code = addresses.length > 0 ? 0 : NAME_ERROR;
  const header = [query[0], query[1], 0x85, 0x80 | code, 0, 1, 0, answers.length, 0, 0, 0, 0];
  // The question's name, the type, the class, a TTL of 1 s and the length.
  const prefix = [0xc0, HEADER_BYTES, 0, TYPE_A, 0, 1, 0, 0, 0, 1, 0, 4];
  const entries = answers.flatMap((address) => [...prefix, ...address.split(".").map(Number)]);
  return Buffer.from([...header, ...query.subarray(HEADER_BYTES, offset + 5), ...entries]);
}

export function startDnsServer() {
  const socket = dgram.createSocket("udp4");
  // The sender's pod may be gone by now.
  socket.on("message", (query, { port, address }) =>
    socket.send(answerQuery(query), port, address, () => {}),
  );
  socket.bind(53, DNS_ADDRESS);
}
