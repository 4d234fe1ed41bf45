# One URL behind a proxy

## Problem

A client needed the five voters' addresses in order, and each executor its own public port. With a load balancer's URL, 8 of 10 clients could not write (bug 306). Native SDKs had no WebSocket, and all players behind a proxy shared one host's 1,024 connections.

## Reaching the ledger

| Option | Result |
|---|---|
| A path per voter | No change in the client, but it fails behind a plain load balancer, and a dead voter's 502 feeds the browsers' throttles. Not built. |
| Anonymous connections | Chosen. The client keeps five, and sends `Relay`, which already existed for an unreachable leader. It prefers a connection that has reached the leader. |

A listed node that is cut off is only avoided. Behind a balancer all five connections may have reached it, so a connection is replaced once six statuses over 2 s have shown one height. A count alone would fire on statuses that queued behind an upload, and a time alone on those behind a download. Replacing every connection that reports no leader would reconnect all clients in each election.

The simulator's `--balancer` sends each connection of two clients to a random voter or replica, dead or not. Seeds 0 to 199 pass.

## Reaching executors, relays and archives

| Option | Result |
|---|---|
| Ledger nodes tunnel to executors | Any load balancer would do, for any name. But the voters would carry all play, and a voter's death would cut players off. Not built. |
| The client derives `/executors/NAME` | It cannot tell whether the proxy has that route, and does not cover NAT. Not built. |
| The lease has a public address | Chosen. A path is relative to the client's URL, so the ledger holds no proxy's name, and a backend that lists the nodes stays direct. |

Relays and archives are named by any ledger node, over the binary protocol: one implementation serves all SDKs. With the probes below, the browser bundle grew by 0.9 kB, from 220,376 to 221,287 bytes.

The first real run panicked: discovered archives were added to the nodes for requests, but not to those for watches. The scripted test had missed it, because its archives sent no handshake.

## nginx

- It verifies one name for a whole pool, so ledger certificates got a common one.
- `proxy_next_upstream http_503` would let a client that provokes 503 mark every node as failed. `non_idempotent` could turn a pending transaction into a refusal. Neither is set.
- With its default `fail_timeout`, writes resumed 14 s after all voters had restarted, against 0.3 s directly. `init` sets 1 s.
- An event stream whose node lost its host stayed silent for the default read timeout of 60 s, which exceeds the retained blocks. One run in five showed it. `init` sets 5 s for streams.
- Version 1.22 offers no TLS 1.3 by default, in either direction. Clients therefore accept 1.2, and nodes still do not.
- The public authorities are compiled in. Reading the system's would need Apple's frameworks at link time.

## Cost

`tests/cases/loads/proxy-cost.mjs`, with TLS on every hop and one nginx process, on loopback of a 32-core AMD EPYC virtual machine at a load average of 44 to 80. The figures are the median and range of three alternating runs, in µs of processor time per transaction.

| Load | Transport | Client | Executor | nginx | p99 ack, ms |
|---|---|---|---|---|---|
| 300 players' connections, 3,000 transactions/s | TCP | 64 (62 to 64) | 25.2 (23.6 to 25.7) | | 4.9 (1.7 to 5.8) |
| | WebSocket | 64 (63 to 69) | 25.6 (24.4 to 28.2) | | 4.4 (4.3 to 5.3) |
| | Through nginx | 61 (59 to 62) | 27.4 (27.1 to 27.9) | 58 (56 to 59) | 7.8 (7.8 to 7.9) |
| A match server, 15,000 transactions/s | TCP | 15.2 (14.9 to 15.7) | 8.2 (7.6 to 9.1) | | 4.6 (1.6 to 4.9) |
| | WebSocket | 15.6 (14.3 to 16.2) | 9.0 (7.7 to 9.1) | | 4.1 (4.0 to 5.2) |
| | Through nginx | 14.3 (13.5 to 15.2) | 9.1 (7.7 to 9.8) | 10.0 (8.4 to 10.8) | 6.5 (6.1 to 6.8) |

WebSocket's own cost is within the noise. nginx costs twice as much as the executor for a player, since it makes twice the system calls. The host's load dominates the latencies.

At 1,000 connections and 10,000 transactions/s the one nginx process was saturated: only 17 to 59% of the ticks ran, because many players had not connected yet.
