# The executor's apply path

The target is 20 million updates/s on one core, with sockets and checkpoints: 50 ns per update for everything.
The first engine took 49 to 67 ns per update for applying alone.

All figures come from `crates/executor/examples/measure_engine.rs` on a 32-vCPU EPYC virtual machine with a load
average of 20 to 80. "Batched" is 40,000 matches with 50 updates per transaction. "Single" is 15,000 matches with one.

## Measuring on a busy machine

The same binary varied by a factor of 2 between cores, so the first comparisons below are only indications.
What worked: pin all variants to **one** core at the same time, and count thread CPU time. They then share the
noise, and two repetitions agree within 2%. They also share the caches, so the absolute values are high.

## Changes

Each row adds to the previous one. One run each, at the same time on different cores.

| Change | Batched, ns per update | Single, ns per update |
|---|---|---|
| General path with an undo log | 62.8 | 122.2 |
| Overwrites are validated first and then written, without an undo log, with inline short copies | 48.4 | 75.3 |
| `Apply` and varints of up to 3 bytes are decoded inline instead of through serde | 34.1 | 54.6 |
| The next delegations are prefetched | 21.4 | 52.3 |

The undo log read every old byte, so each update waited for memory. A store does not wait.
The second change touches one decode per 50 updates in the batched shape, so most of its gain there must be noise.

Variants on one core, without huge pages unless stated:

| Variant | Batched (two repetitions) | Single |
|---|---|---|
| No prefetch | 50.2, 50.8 | 70.1 |
| One load per cache line, which is what safe code can do | 37.1, 37.2 | 51.8 |
| **Prefetch instruction, all lines of a delegation at once** | 30.7, 30.1 | 48.8 |
| Prefetch instruction, one line per applied update | 33.7, 33.5 | 43.5 |
| The same with huge pages | 23.9, 24.2 | 36.9 |

- The prefetch instruction gains 18% over loads, which is the reason for the `unsafe` block in `prefetch.rs`.
- **Wrong guess:** the profile had 25% of the time in the prefetch loop, stalled on the limit of outstanding misses,
  so spreading the prefetches over the previous transaction should have hidden it. It lost 10% in the batched
  shape and gained 11% in the other, and needed a cursor in every signature. It was dropped.
- A buffer is prefetched only if the request has at least one byte per 8 of it. A player's 10 patches do not load 3 KB.

## A second round

At 40,000 matches in a cluster, applying and prefetching still took half of the executor's CPU time. A standalone copy of the loop
(Zen 5, median ns per update) showed what was possible:

| Loop | In the cache | No prefetch | All lines at once | A line per update, two delegations ahead |
|---|---|---|---|---|
| Each position from the previous operation | 5.2 | 22.7 | 10.9 | 8.9 |
| Patches of one length, at a fixed stride | 2.3 | | 9.5 | 7.8 |

In the engine, with the variants on one core at the same time (Zen 3, two repetitions). The last pair of rows is from a quieter host.

| Change, each added to the previous | Batched | Single | us per checkpoint |
|---|---|---|---|
| Before | 32.2, 32.6 | 65.0, 64.9 | 13.6, 13.8 |
| The channels and delegations of 16 transactions are loaded together | 33.2, 33.4 | 65.3, 64.9 | 13.1, 13.2 |
| A checkpoint prefetches both record sets | 33.0, 33.3 | 63.6, 63.4 | 12.6, 13.0 |
| Separate loops for one operation and for patches of one length | 30.7, 31.2 | 59.5, 59.5 | 12.4, 12.5 |
| The same | 15.9, 16.4 | 32.5, 32.9 | 6.7, 6.6 |
| The next delegation's values are prefetched a line per update | 13.8, 14.7 | 30.6, 31.0 | 6.5, 6.8 |

- **Wrong guess:** a profile put four fifths of the lookahead's time on two loads, so loading them in batches should have removed it.
  That gained 8% on Zen 5 (24.3 to 22.3, one run) and lost 3% on Zen 3. The loads were probably waiting behind the prefetches.
- Spreading the prefetches, which had lost before, gains 12% now that the loop is shorter.
- Recording each validated write in a list, so that the second pass decodes nothing, lost 9% (18.3 to 20.0, one run) and was dropped.

## A third round: TLB misses

`one-core` passed on a quiet host at 0.79 cores, and fell seconds behind on a contended one. Applying and prefetching still took 35% of the
core, which is 12 ns per cache line: too slow for misses that overlap. A transaction touches about five pages, and in a virtual machine each
TLB miss walks two page tables. The prefetch instruction itself waited for those walks, one delegation at a time.

Variants on one core at the same time (Zen 5). Each cell is the range of the change over three cores, or two for "Single".

| Change, by itself | Batched | Single | Time per checkpoint |
|---|---|---|---|
| **The first and last line of each buffer are prefetched for 16 delegations at once** | -19 to -24%; -12 to -16% in a second run | -6 to -13% | |
| **The same for the next checkpoint, and for all checkpoints of a confirmed commit** | | | -15 to -17% |
| **Records are compared 16 bytes at a time (`wide`), instead of with 64-bit arithmetic** | | | -6 to -11%; +2 to -6% in a second run |
| One table of record positions for all delegations (an upper bound, with a constant table) | -3 to -7% | -4 to -6% | |
| The fields that a transaction uses come first, and only they are prefetched | -1% | -2 to -4% | |
| A separate pass for the first line of each delegation | 0 to +3% | -2 to -3% | |
| The schedule's heap compares one 128-bit key | | | -2 to +4% |

The bold rows were kept. Together they take the engine from 60 to 65% of a core to 52 to 54%. Shared positions would need a second
representation of a record set for 5%. **Wrong guess:** that the heap's time went to mispredicted branches.

## Memory per match

| Change | Peak resident memory, 40,000 matches |
|---|---|
| A snapshot per checkpoint in flight, and 32 bytes of versions per record | 513 MB |
| Versions in 8 bytes (1.3 KB per match, computed), and the committed delta applied to the base in place | 433 MB |

Applying the delta raised a checkpoint's cost from 9.1 to 10.0 us. In a cluster, the whole process has a peak of
448 MiB at 40,000 matches (11.5 KiB each), 187 MiB at 15,000 and 85 MiB at 5,000, of which 9 MiB are the program's file.
With snapshots, the anonymous memory at 5,000 matches crept from 91 to 107 MB in 16 minutes of churn.

## One path for all operations

The fast path validated a transaction of patches and then wrote it, decoding it twice. Anything else was decoded once more by the general
path, so one guard doubled the time of a tick. The delegation log also needs a write set, which the fast path had no notion of.

There is now one pass with an undo log. A run of short patches of one length is an inner loop of that pass. The write set is the
request itself until a guard or an addition occurs, and is then assembled with one copy per stretch of patches.

Ns per update, with the released build on the same core at the same time, on three cores of a machine with a load average of 40.
"Guarded" is `measure_engine 40000 50 --guarded`. Each cell is the range of the ratio to the released build.

| Variant, each added to the previous | Batched | Guarded | Single |
|---|---|---|---|
| One pass, and all lines of the next delegation prefetched at once | 1.38 to 1.53 | 0.84 to 0.91 | 1.55 to 1.68 |
| The run's loop is not inlined, and is instantiated per length class | 1.34 to 1.52 | | 1.64 to 2.00 |
| The next delegation's values are prefetched a line per write | 1.01 to 1.08 | | 1.51 to 1.80 |
| The same without saving the old bytes, as a lower bound | 0.99 to 1.02 | | 1.47 to 1.76 |
| **With the undo log again; a channel's consecutive transactions share their lookups; a lone patch is applied inline** | 1.00 to 1.07 | 0.48 to 0.56 | 1.01 to 1.06 |

In the last row a guarded tick takes 27 to 31 ns per update, against 22 to 28 without the guard in a separate run, and 51 to 56 before.

- **Wrong guess:** that the undo log was the cost, as it had been in the first round. 42% of the samples were on the load of the old
  bytes, but removing that load gained only 2 to 6% once the prefetches were spread. A burst of 60 prefetches had not arrived in time.
- So `PrefetchCursor` still pays, by about a quarter. It now lives in the `Transition`'s scratch state, and no apply signature has it.
- With one update per transaction the profile was flat: about 300 instructions, many of them looking up the connection, the channel and the
  delegation again for the acknowledgement, the subscribers and the schedule.

## After key preambles, timers and standbys

With those three added, the ratios had become 1.06 to 1.08 (batched) and 1.38 to 1.59 (single). Almost half of the samples were on a few loads that copied
the log entry and the request between stack slots. A struct whose address reaches a function that is not inlined lives in memory, and copying it
reads across several earlier stores. Such a load waits until they have reached the cache, behind the transaction's own misses.

| Change, each added to the previous | Batched | Single |
|---|---|---|
| Only scalars leave the branch for preambles | 1.03 to 1.09 | 1.17 to 1.23 |
| **The same for the request and the size check; only a delegation's hot fields are prefetched** | 1.03 to 1.05 | 1.12 to 1.28 |
| The lookahead skips requests of equal size without decoding them (dropped: 3% for an inexact scan) | 1.02 to 1.03 | 1.16 to 1.20 |

So a transaction with a single update still costs about a fifth more than in the released build. Its profile is flat.

## Random offsets against `a4b9bbc`

Both builds ran at the same time, each with 10,000 matches on two executors. Their event loops used 0.400 and 0.446 cores on `91b53fd`, at the same number of wake-ups.
The samples are from one profile of 4 s, so each is uncertain by about its square root.

| Samples | `a4b9bbc` | `91b53fd` |
|---|---|---|
| Kernel | 2,279 | 2,300 |
| Applying patches | 298 | 370 |
| The rest of a transaction | 101 | 157 |
| Lookahead | 338 | 368 |
| The plain delta encoder | 15 | 28 |
| Everything else in user space | 377 | 441 |

There is no single cause, and the offsets are not one: the delta encoder has not changed. Three fifths are the one path with its undo log and a transaction's larger state, whose loads wait
longer when a wake-up brings only about 13 transactions. A quarter is what each round polls: streams, the trainer, the compiler and shared writes. A training on random bytes adds 0.12 to 0.16 s on
its own thread, with pauses that quadruple, which is 2% in a window of 20 s that contains one. Nothing was won back.
