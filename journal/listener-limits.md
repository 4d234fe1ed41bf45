# Listener limits and the cost of TLS

An anonymous client must not be able to delay blocks or renewals, or to exhaust a node's memory.

## A full listener

The first version had a total limit (8,192) and one per host (1,024). Eight hosts could then fill a restarted ledger node before the executors
reconnected.

| Option | Hosts that keep out an executor host with 32 connections |
|---|---|
| Fixed limits | 8 |
| A host may hold no more than remain free, as in a switch's shared buffer | 12, computed for hosts that take their share in turn |
| When full, evict from the host with the most connections | about 256 (8,192 / 32) before it loses its first connection |

The second looked sufficient, because a test in which 100 hosts connected in rotation passed. That order is the kindest: one after the other,
each host halves what is left. Eviction was built instead. It costs one check of a cancellation token per read. An executor's own listener
first had fixed limits only, because its lease does not depend on it. But its matches do: 16 hosts without a token could keep a match
server from reconnecting. It now evicts by the same rule.

## Memory

A frame's header may claim 1 MiB, so connections times frame size is 8 GiB. Frames above 32 KiB therefore draw on one budget, and small ones
never wait for it. With 1,000 connections per listener that each sent all but one byte of a 1 MiB request, the peak resident memory in three runs was
360, 357 and 354 MiB on the ledger node, and 667, 476 and 630 MiB on the executor (`crates/cli/tests/security/bad_input.rs`).

At first a header took its frame's whole share, so 128 connections that sent 4 bytes each held the budget for 10 s. Charging bytes only as they
arrive would let honest frames deadlock, each waiting for the others' share. So one half of the budget is charged in doubling steps and never waited
for, and the other half is lent for a frame's whole rest, in order. To delay others' large requests a client must now send at least 32 MiB every 10 s.

The executor's metrics port first used `axum::serve`, which sets no timeout for a request's headers. It now serves one request per connection
under one timeout.

## WebSocket buffers

tungstenite 0.29 reserves a frame's whole length when it sees the header, copies each outgoing message into one vector, and shrinks neither.
An idle socket therefore kept its largest request (1 MiB) and its largest response, which is 64 MiB on a ledger node for one anonymous read.

| Option | Result |
|---|---|
| Count the capacity against the limits | The library does not expose it, and an idle socket would hold its share until it closes. |
| Recreate the library's context after a large message | It may hold the start of the next frame, and cannot give it back. |
| Keep its header parser and handshake, and assemble messages in `net/src/websocket.rs` | Chosen. The decoder holds no memory between messages, and both servers share it. |

With 96 idle sockets that had each read 8 MiB, the node's peak resident memory is 93 MiB (one run of `crates/cli/tests/security/https.rs`). By the
library's source the old code kept 768 MiB; that was not run. The ledger's socket also gained the 10 s timeout for a small incomplete message,
and both servers lost their corrections for pings between fragments.

## A flood

`crates/cli/tests/security/flood.rs` sends the leader forged signatures, reads of 1,024 keys and TLS handshakes from 48 connections, as fast as
it takes them. In two runs of 35 blocks on a shared 32-core machine the leader used 6.0 cores. A watcher saw a mean block interval of 400.0 and
401.4 ms, and a longest of 413 and 420 ms. No lease expired.

## TLS

A quarter of `peak-hot` (10,000 matches, 5 million updates/s, 12,500 reads/s, 2 executors, 10 s), alternately without and with `--tls`. The machine's
32 cores had a load of 80 to 130 from other work, so latencies say nothing, and CPU time varies with that load more than with TLS.

| CPU cores, three pairs | Plain | TLS |
|---|---|---|
| Executors | 0.30, 0.45, 0.42 | 0.31, 0.51, 0.53 |
| Ledger nodes | 1.89, 3.14, 2.74 | 1.78, 3.75, 4.19 |
| Load generator | 0.86, 1.20, 1.16 | 0.79, 1.35, 1.44 |

The full `peak-hot` with `--tls` ran twice on that machine. Both runs had no violation and no revert, and both were invalid, because the
generator got too little CPU. At a load of up to 150 it could not send all ticks. At a load of about 55 it sent 19.98 million updates/s with a p99
scheduling delay of 182 ms: every limit in seconds held (p99 commit lag 3.39 s), and the two in milliseconds did not. The executors used 1.72 cores.

## `peak-hot --tls` on `611a0b9`

| Machine | p99 ack | p99 read | Generator's p99 delay | Result |
|---|---|---|---|---|
| Shared, two runs | 6.4, 5.6 ms | 13.2, 11.5 ms | 2.3, 2.05 ms | Invalid |
| Dedicated, two runs | 2.2, 2.0 ms | 12.9, 8.9 ms | 0.5, 0.5 ms | Passed |
| Dedicated, the third run | 8.8 ms | 18.9 ms | 2.5 ms | Invalid |

The p99 lag was 3.27 to 3.30 s in all five. The cause of the generator's delay in the invalid runs was not traced.
