# Ticks and acknowledgements on a core whose speed varies

Figures are from a 32-vCPU EPYC virtual machine without performance counters, with other work running. Scenarios had windows of 8 to 10 s, one run each.
Shares are from a profile of the event loop's thread.

## Problem

On a slower host, `program` ran 68 to 81% of its ticks, `program-players` 79%, and `per-player` had a p99 ack of 75 ms at only 0.77 cores per executor.

**Wrong guesses** for `per-player` were a burst of work in each block, TCP's delayed-ACK timers, and a thread that waits for a core. A profile in windows of 10 ms has
none of them: the loop was never off its core for 1.5 ms, timers took 1%, and the mix of functions was nearly constant. But the same load took between 54% and 100% of the
core within 3 s, and stayed at 100% for up to 170 ms. One process's tick in `measure_calls` likewise takes 3.0 or 6.1 µs, from one second to the next. So a vCPU has two
speeds, probably with an idle or a busy sibling hyperthread, and a mean of 0.77 hides periods of overload. Slack must cover a factor of two.

## Roofline

| Per core and second | Work that cannot be avoided | Fast core | Slow core |
|---|---|---|---|
| `program` | 100,000 ticks and inputs, natively | 0.18 cores | 0.26 |
| | The same as a program, with its writes applied | 0.35 | 0.73 |
| `program-players` | 78,000 `send` calls, which on loopback also run the receiver's TCP | | 0.9, at about 11 µs each |
| `per-player` | 45,000 requests, of which the kernel takes 81% and `send` 62% | 0.5 | 0.8 |

So the last two cannot be fixed by a faster executor. Their socket writes have to become fewer, or move.

## Ticks before their writes

A tick and its five writes were one step, so a full core skipped ticks, although the writes cost 15 times as much. Now ticks run on schedule and queue their connections,
which are written to as the core allows. Under overload, one write carries several ticks. The benchmark reports the delay as `tick_delivery`.

| `program-players`, slow host | Ticks | p99 ack | Delivery: p50, p99 |
|---|---|---|---|
| Before (one executor) | 65% | 54 ms | Not measured |
| Writes wait, 40 per step | 99.97%, 100% | 5.3, 7.3 ms | 41, 175 ms; 58, 213 ms |
| Also bounded by the step's time | 99.98% | 11.7 ms | 63, 283 ms |
| **Also checkpoints yield to waiting writes, and clients get as long as the last step** | 100% | 2.7 ms | 44, 240 ms |

The middle rows had lost a brake by accident: checkpoints yielded only to late ticks, and ticks were no longer late.

## A second thread for writes

`per-player` has one write per request, so nothing coalesces. A round with 64 or more requests now passes writes to a second thread, in batches of 16 with at most four
outstanding, and does the rest itself. With 1,400 matches on one executor, both builds at the same time, the p99 ack fell from 112 to 2.8 ms, at 1.00 and 1.03 cores.
At the scenario's own load and alternating, it was 2.8 and 3.4 ms before, and 3.9 and 2.9 ms after, so the thread gains nothing while the core keeps up. A third run with it had
5.8 ms on a busier machine, where the generator itself was 1.1 ms late. A pinned executor has no second core and does without. The thread takes no ticks: they can wait, and it would exceed the one core that `program-players` allows.

Not built: io_uring, since `epoll_wait`, `recv` and the descriptor lookups together are under 20%, and containers often forbid it.

## The call path

The game's compiled code did not change, so each cost is given relative to it (100), from profiles of `program`. A build had several of these changes, so a row is
the time in the functions that its change affects.

| Change, by itself | Before | After |
|---|---|---|
| Timers in buckets of a millisecond instead of a heap | 14 | 1 |
| An input prefetches its match's row | 7 | 1 |
| Only the written range is compared, with SSE2, per record | 29 | 22 |
| Adjacent aligned values are compared all at once | 22 | 18 |
| Their table is written without a branch | 7 | 5 |
| The next 12 timers take their TLB misses together | 15 | 8 |
| Late ticks run in longer slices, so that socket calls carry more requests | 30 | 24 |
| Marks are scanned 64 at a time | 4.5 | 2.7 |
| No prefetch of an empty slice, whose address is unmapped and walks the page tables each time; an input prefetches its whole delegation | 9 | 3 |
| Checkpoints yield more as ticks get later | 28 | 17 |

| Tried and dropped | Result |
|---|---|
| Copying the frame in chunks, to avoid `rep movsb` | 24 instead of 17 |
| Slices of up to 1 ms | The kernel's share fell to 18, but the p99 ack rose to 7 ms |
| Prefetching subscribers over four earlier timers | It missed the updates of inputs, which are as many. One prefetch in `publish_update` serves both. |

The game's code went from 36% of the loop to 41%. **That is not enough on a slow core:** `program` still ran only 90% of its ticks there, so four such cores hold about 36,000 matches.

A slow core costs the native game a factor of 1.4, but the program 2. Its inner loop has 25 instructions and three taken branches, and spills registers around
wasmtime's call for exhausted fuel, which may return.

## Own metering, one memory and SIMD

The instrumentation now counts fuel in a local, and traps when it is exhausted. Most costs stay in a constant until paths merge, so a loop usually pays one addition and one check per
iteration. A fuzz test compares the count with wasmtime's on random control flow. The marks moved from a second memory to a page before the guest's, which frees a register.

wasmtime checks fuel only in loops, at bulk writes and on entry, so the code after each call of a deep recursion ran unchecked. Fuel is now checked after calls too.

| `measure_calls`, fastest run | Tick | Input | Native tick |
|---|---|---|---|
| Before | 2.78 µs | 0.45 µs | 1.26 µs |
| Own metering and one memory, which were not timed separately | 2.53 µs | 0.42 µs | 1.18 µs |
| With Cranelift's optimizer off, since it recomputes constant sums inside loops (dropped) | 2.61 µs | 0.42 µs | |
| SIMD accepted, and the game's inner loop without its branch, which LLVM did not vectorize (dropped) | 2.74 µs | 0.44 µs | 1.61 µs |
| **Also the coordinates in two arrays and the minimum in a local, which it vectorizes** | 1.65 µs | 0.43 µs | 0.84 µs |

**Wrong guess:** metering was expected to gain a quarter, and gains a tenth. That is all that an existing module gets. The rest needs a build with `simd128` and a loop that can be vectorized.
The game compares the same pairs as before, and a test checks that the released module gives the same bytes.

`program` then ran with a quarter of its matches and ledger budget on one executor, and windows of 15 to 20 s. Its 8-core machine also ran the ledger and the generator, whose delays made all three runs invalid.

| Build | Ticks | Commit lag | The game's share of the profile | p99 ack |
|---|---|---|---|---|
| Before, two runs | 94.2%, 87.5% | 4.4, 4.8 s | 40% | 545, 963 ms |
| After, one run | 100.0% | 2.7 s | 21% | 111 ms |

That build also prefetches a timer's values a line per write of an earlier tick. `run_ticks` had 5.1 and 4.6% before and 4.4% after, with more ticks, so the gain is about 1%.

On that machine, one executor of `program-players` delivered ticks in 163 ms at p99 before, and in 142 ms after, in an invalid run. The kernel has 72% of that core, and the game 3%.

## Three full runs

On `87bc487` and an otherwise idle 32-core machine. All nine runs are valid.

| Scenario | Ticks | p99 ack | p99 tick delivery |
|---|---|---|---|
| `program` | **99.61**, 99.97, 99.98% | 3.6, 2.7, 2.7 ms | |
| `program-players` | 99.98% each | 2.4, 2.5, 2.5 ms | 55, 89, 82 ms |
| `per-player` | 99.98% each | 2.4, 2.6, 2.6 ms | |

The four executors of `program` used 4.1 to 4.2 cores in every run, so they have no slack. The run that failed also had a commit lag of 4.8 s, against 1.9 and 2.4 s.

## Colyseus

`scripts/compare-programs` runs the same rules as a Colyseus 0.18 room on Node 22, with five players, one patch per tick and an acknowledgement per input. Its clients do not decode.
On the slow host, one core served 150 rooms at 0.37 cores, 300 at 0.64, 450 at 0.91 and 600 at 0.95, with 99.0, 97.5, 94.1 and 86.8% of the ticks. Its p99 ack was 18 ms at 150 rooms,
which includes the delays of the Node processes that generate its load. It stores nothing.
