# The executor's event loop

"Busy" figures are from a 32-vCPU EPYC virtual machine with a load average of 50 to 150, where only CPU time and large
differences mean anything. "Idle" figures are from an idle machine of the same kind. Each is one run unless stated.

## Structure

- The ledger links run on a second thread with tokio, because name resolution, TLS and HTTP then come from libraries.
  That thread decides nothing, and `/healthz` asks the loop, so a stuck loop neither renews nor looks healthy.
- The checkpoint schedule is a dense table that is scanned, not a priority queue. The apply path touches it once per
  checkpoint. The scans and the heap cost about 2% of the executor's CPU at 40,000 matches.

## Checkpoint slices must use idle time

The first loop alternated 0.4 ms of clients with one slice of checkpoints. At 40,000 matches (idle machine) it used 0.85 cores,
and had a median acknowledgement of 0.8 ms but a p99 of 33 ms. A block's 5,000 checkpoints take about 50 ms of CPU.
While they were encoded, clients had half of the core and needed two thirds, so a queue grew in every block.
**Wrong guess:** that short slices were enough. Their share of the core matters, not their length.

Slices now run only when no client has input, and otherwise once per millisecond. An executor that is too busy to
spend its credit sends fewer checkpoints, and its lease is unaffected.

| Load (busy) | p50 / p99 ms before | After |
|---|---|---|
| 15,000 matches, single updates | 31.8 / 142 | 1.1 / 18.8 |
| 900 matches, a connection per player | 2.1 / 10.6 | 0.9 / 6.8 |

## Page faults

The engine's longest slice was 7 to 10 ms in some runs and 1 ms in others. The cause was the first touch of a huge page
that the host had not backed. Without huge pages the longest slice was 1.3 to 2.1 ms, but an update cost 33.6 ns instead of 24.
So an executor keeps freed memory, which leaves faults only while it grows. It first used huge pages from 256 delegations on.
At 5,000 matches that peaked at 94 MiB instead of 76 MiB, and the p99 rose to 17 ms (idle machine) in the second in which 1,000
resumed matches loaded. Now it uses them only while it grows beyond 8,192 delegations. They are disallowed again
afterwards, or the kernel would merge the first small pages in the background, with the same stalls.

## Overload

The test gives 5,000 single-update matches an executor that shares its core with 12 busy loops for 5 s, which is about
three times its capacity. The SDK retries every refusal. No run lost its lease or had a violation.

| Rule for refusing | Worst acknowledgement | Seconds with a raised p99 (the load lasts about 6) |
|---|---|---|
| A transaction waited 100 ms in the socket | 4.7 s | 7 |
| Everything, once a connection has been congested for 1 s, until its queue is empty | 5.3 s | 7, of which 2 without any acknowledgement |
| **Both: congested for 1 s, and waited 100 ms** | 5.7 s, 4.5 s | 8, 6 |

The second rule spends all of the core on refusals. The first is as good as the third here, but at 40,000 matches (busy)
it started refusing during the page faults of the ramp-up, and acknowledgements then stayed at 1 to 2 s. The third refuses
nothing after such a stall. That comparison was not repeated under equal noise.

## A connection per player

85% of the executor's CPU is in the kernel, and `send` alone is 63%: on loopback it also runs the client's receive path
and wakes the client's thread (13%). Every exchange takes 3 segments, because the next request comes too late to carry the ACK.

| Attempt to reach twice Valkey (busy) | Result |
|---|---|
| Heartbeats accompany responses | In the design from the start. Separate ones would add 20% to the writes (computed). |
| `Committed` accompanies the next response | 0.78 to 0.66 cores at 900 matches in one pair of runs, for 20 to 70 ms more p99 commit lag. It removes 12% of the writes (computed). **Kept.** |
| Read from 32 connections, then write to them | 7 to 11% more CPU with both builds on one core, 7% less in consecutive runs. Dropped. |
| Bare server, 600 matches, as the reference | 14.0 and 13.2 us per transaction. Valkey took 22.3 and 20.5. |
| Bare server that sleeps 0.4 ms between batches | 11.6 and 13.7 us |
| Clients clear `TCP_QUICKACK`, so that a request might carry the ACK | 13.6 and 11.4 us, and still 3 segments in the complete sample |
| Receive steering (RPS) to two other cores | 11.0 and 11.5 us, by moving work to those cores |

None reaches half of Valkey's cost, even without checkpoints and tokens. What could: a gateway that multiplexes players onto
few connections, which turns this shape into the first, or a datagram transport without the third segment. Neither was built.

## Capacity

Matches per core at a p99 acknowledgement of 5 ms (quiet), from `scripts/compare-capacity --seconds 2`, with busy-polling
clients. Leasehold's column has scenario runs with shortened windows, not a search. All predate the rule on idle time above.

| Shape | Bare server | Valkey, per record | Valkey, one value per match | Leasehold |
|---|---|---|---|---|
| Match server | 89,443 | 3,750 | 20,000 | 40,000 at a p99 of 32.7 ms |
| Single update | 44,721 | 1,073 | | 15,000 at 4.8 ms |
| Per player | 1,398 | 800 | | 900 at 5.9 ms; 800 at 7.9 and 3.8 ms |

With that rule, a full `one-core` run (busy, load average 50) had a p99 of 4.64 ms and a p99.9 of 7.1 ms at 0.79 cores.
**The cost:** its p99 commit lag was 4.56 s, against 3.3 s before and a limit of 4.5 s. The probable cause is that the idle time
between a credit and its deadline does not cover 5,000 checkpoints, so that part of the credit stays unspent. A cheaper checkpoint
(10 us now), or a greater share of the core when a plan is behind, has not been tried.

At 40,000 matches the executor's profile was: applying 25%, waiting in prefetches 23%, and the rest in the kernel and in
checkpoints. The bare server has no checkpoints and reaches a record without the two dependent misses.
