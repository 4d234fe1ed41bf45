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

The next loop ran slices only when no client had input, and otherwise once per millisecond. An executor that is too busy to
spend its credit sends fewer checkpoints, and its lease is unaffected.

| Load (busy) | p50 / p99 ms before | After |
|---|---|---|
| 15,000 matches, single updates | 31.8 / 142 | 1.1 / 18.8 |
| 900 matches, a connection per player | 2.1 / 10.6 | 0.9 / 6.8 |

**The cost:** a full `one-core` run had a p99 acknowledgement of 4.64 ms, but a p99 commit lag of 4.56 s, against 3.3 s before.
A loaded executor rarely sees a poll without input: it spends its spare time on smaller batches, with more system calls.
So a slice now follows every round that read all input to its end. Batches grow meanwhile, and no queue outlasts a round.

| Rule (`one-core`, 12 s window, idle machine, with the changes in `apply-path.md`) | p99 / p99.9 ms | p99 lag | Writes/s of 2,000 | Cores |
|---|---|---|---|---|
| After a poll without input, slices of 96 KiB | 2.6 / 5.5 | 3.33 s | 1,953 | 0.80 |
| After every complete round, 96 KiB | 3.6 / 8.3 | 3.34 s | 1,998 | 0.77 |
| **After every complete round, 48 KiB** | 2.7 / 6.0 | 3.31 s | 1,987 | 0.76 |

So the rule by itself gained 2% of the budget. The old rule met the lag too once applying was cheaper. On a contended host, and
before the prefetches were spread, the second row had 24 ms and 1,754 writes/s, and the first 7.4 ms and 1,687. After these runs the
period of forced slices was halved too, to keep their share of a full core.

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

`scenarios/executor-overload.toml` raises the offered load instead, to 22 million transactions/s on a core that applied 17 million
(idle machine). The executor refused 8,000 as overload, its lease's margin stayed at 5.0 s or more, and nothing was reverted. The p99 rose
to 3.3 s, because the SDK keeps and retries everything. It was back at 2 ms 6 s after the extra matches were told to end.
Twice the capacity was not run in this form.
On `611a0b9` and a shared machine, the same file reached a p99 of 8.5 s and was back at 2 ms 15 s after the matches were told to end, with no revert.
Its load is 1.8 times the 25,000 matches that the search finds at 5 ms.

`scripts/compare-capacity isolation` (idle machine) gave a quiet match a p99 of 0.23 ms alone. Beside a match with 55 million
updates/s it was 0.36 ms, beside the largest transactions 0.47 ms, and with a subscriber of the hot match that never read 0.34 ms.

## Memory

5,000 matches with churn for 30 minutes, on an overloaded machine: the anonymous memory was 69.1 MB after 11 s, 83.6 MB after 71 s and
84.0 MB at the end, besides 9.6 MB of the program's file. So it is flat, but at 18.7 KiB per match. The cause of the early rise was not found.

At 40,000 matches (`one-core` for 30 minutes with 1,000 reads/s, on 8 cores), the resident memory was 466 MiB in the first minute, and 476 MiB
from the seventh to the last: 12.2 KiB per match. In the soak, executors with about 4,300 to 6,400 matches ended at 79 to 98 MiB. That is roughly
40 MiB and 9 KiB per match, so 16 KiB per match holds from about 6,000 matches on.

| Attempt (5,000 matches, 38 s, idle machine) | Anonymous MB |
|---|---|
| None | 70.4 |
| The committed records are copied to their exact size | 70.7 |
| The allocator returns freed memory after 2 s | 69.7, with three times as many task steps above 1 ms |
| Both | 69.3 |

Neither was kept. Decoding a record set into an exact buffer was kept for its fewer reallocations. **Wrong guess:** that it would save
0.6 KB per match. The peak at 40,000 matches was 453 MiB before and 449 to 459 MiB after.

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
| Prefetching a player's state during its read | 3.56 and 3.51 cores against 3.59 and 3.62, on a contended host. **Kept**, but within the noise. |

None reaches half of Valkey's cost, even without checkpoints and tokens. What could: a gateway that multiplexes players onto
few connections, which turns this shape into the first, or a datagram transport without the third segment. Neither was built.

A transaction takes one `recv` and one `send`, and no read ends in `EAGAIN`. The tail is queueing in the executor: at 0.73 cores, a brief
slowdown of the machine by a third fills the core. In the first row below, 285 rounds took over 2 ms, and only 34 task steps over 1 ms.

| `per-player`, 12 s window, idle machine | p99 / p99.9 ms | Generator's p99 delay | Executor cores |
|---|---|---|---|
| Pinned, and other threads may use those cores | 5.3 / 13.5 | 0.7 ms | 2.95 |
| **Pinned, and the bench keeps other threads off them** | 3.5 / 8.1 | 0.6 ms | 2.92 |
| The same with 12 generator threads instead of 7 | 7.8 / 23.9 | 0.6 ms | 3.17 |
| Not pinned | 4.0 / 8.6 | 0.6 ms | 2.95 |

**Wrong guess:** that the generator needed more threads. The probable reason is that they sleep more often, and the executor pays for each wake-up.

## Misses across connections, and waking the generator

With a connection per player, the executor's own 14% of the CPU time was a chain of misses for each read: the client, the connection, the
channel, the delegation and its slots. They are now taken for 8 connections at once. Separately, 5% of the core went to waking
generator threads, which a client on another machine does not cost an executor. An idle generator now waits for its next pulse and
not for its sockets. That changes the load and not the executor, and adds up to 0.5 ms to what is measured. So that the comparison stays fair,
the loads on the bare server and on Valkey now always poll.

| Change, by itself (two executors with 450 matches each on one core, two runs) | Executor CPU time |
|---|---|
| Misses of 8 connections overlap | -2%, -7% |
| The generator waits for its pulse | -4%, -1% |

With the third round of `apply-path.md`, whole files, alternately on a dedicated machine. The host's load changed during the series, so each
row has the seconds that the machine's cores waited for the host, of about 4,800.

| Build | Waited | `one-core`: cores, p99 ack | `per-player`: cores, p99 ack |
|---|---|---|---|
| `645a3e6` | 1 s | 0.79, 4.0 ms | 2.82, 3.0 ms |
| After | 1 s | 0.64, 2.2 ms | 2.40, 2.4 ms |
| `645a3e6` | 120 s | 0.82, 8.1 ms | 3.09, 35 ms |
| After | 502 s | 0.77, 26 ms (invalid) | 3.07, 241 ms (invalid) |
| `645a3e6` | 675 s | 0.92, 5.8 s (invalid) | 3.08, 129 ms (invalid) |
| After | 31 s | 0.66, 2.9 ms | 2.53, 3.9 ms |

Four earlier `one-core` runs of `645a3e6` on contended hosts all failed: 12.5 ms at 0.88 cores, and 0.6, 6.2 and 11.2 s at 0.92 to 0.97.

## Capacity

Matches per core at a p99 acknowledgement of 5 ms. The first three rows are from a quiet machine, with `--seconds 2` and busy-polling
clients, and have no search for Leasehold. The others are from `scripts/compare-capacity --shapes SHAPE` on one contended host.

| Shape | Bare server | Valkey, per record | Valkey, one value per match | Leasehold |
|---|---|---|---|---|
| Match server | 89,443 | 3,750 | 20,000 | |
| Single update | 44,721 | 1,073 | | |
| Per player | 1,398 | 800 | | |
| Match server, contended | 51,200 | 3,000 | 14,311 | 20,480 |
| Per player, contended | 716 | 410 | | 512 |

From 20,480 to 25,600 matches, Leasehold's p99 there stayed between 4.8 and 6.4 ms, at 0.68 to 0.78 cores, and the generator's own p99 delay was
2.7 to 3.3 ms. So that search found the generator's limit as much as the executor's. 32,000 matches had 9.7 ms. The search for single updates
was stopped after 20,000 (290 ms) and 16,000 (8.1 ms). 60,000 matches were not reached: 50,000 overloaded that host's core.

On `c84b94f`, with a quiet host, the whole search gave the table in `docs/performance.md`. With a connection per player, Leasehold had 3.0 ms
at 1,000 matches (0.57 cores), 3.3 ms at 1,118 (0.67) and 5.3 and 21 ms at 1,250 (0.84, 0.88). The bare server had 0.7 ms at 1,563 and was overloaded at 1,747.
So the ratio is 0.72, against a target of 0.9. Three searches on `645a3e6`, with sleeping loads on a contended host, gave 0.89, 0.80 and 0.80: the
bare server gains more from a load that never needs waking. The executor's own code is about an eighth of its time. The rest of the distance is
probably the tail: each block brings about 5 ms of checkpoints, and the generator adds up to 1 ms to each ack, which the bare server's load does not.

`executor-tail` had a p99.9 of 8.4, 9.7 and 10.2 ms. In a fourth run, on a shared machine, it had 15.6 ms. The second with the resumes had a p99 of
4.5 ms there, and the one before it 23 ms, with a generator delay of 9.5 ms. The generator's stall was not traced.

At 40,000 matches, before the prefetches were spread, the executor's profile was: applying 30%, prefetching 21%, waking clients 10%,
copying requests 6%, and the named checkpoint and schedule functions 7%. The bare server has no checkpoints, reaches a record
without the three dependent misses, and its clients never sleep in this shape, so it wakes nobody.

On `c84b94f` the same load takes about 0.77 cores on a shared host: applying 19%, prefetching and its stalls 14%, the rest of a turn 7%, checkpoints
and their schedule about 12%, `send` 11% and `recv` 9% of the core. The bare server does the first and the last two.
