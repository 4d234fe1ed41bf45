# The distance from the floor

Under overload the oldest delegations go first, so each waits a whole number of blocks. `peak-hot` needs 5,000 checkpoints per block for
a round of 8 blocks. The baseline carried about 4,860, so a quarter of the checkpoints waited 9 blocks, and those set the p99. One percent
more throughput moves 8% of the checkpoints into the shorter round, which is why single bytes were worth the work.

The rest of the distance from the floor of 2.9 s is fixed by the scenario: direct writes and new delegations take 6% of the budget, and
about 60 ms pass from a snapshot to its commit.

| Change | Commit | Gain by itself |
|---|---|---|
| Credits instead of a queue | | 8.22 s to 3.50 s: see [checkpoint-scheduling.md](checkpoint-scheduling.md) |
| Delta checkpoints | | See [delta-encoding.md](delta-encoding.md). `peak-rewrite` is the same load without their gain. |
| 8 bytes less per checkpoint | `56075d5` | 1.3% of a hot checkpoint, by count: 5 for the slot and the ending, 2 for "all records", 1 for the last group |
| Half of the expected late arrivals reserved, instead of all | `e184fd3` | 3.39 s to 3.29 s: see below |
| The executor's margin grows after a missed deadline | `13e3c95` | Nothing on a quiet machine: see below. With a fixed 10 ms, runs on a saturated machine used only 86 to 94% of the budget. |
| Commits wait for the followers' execution | `3f68c5a` | Costs about 13 ms: see [read-latency.md](read-latency.md) |

Not built: executing commits as they arrive, which would save up to 13 ms at the seal, and larger commits, which would save 0.1% in headers.

## Each change by itself

`718255c` with one change undone at a time, on `peak-hot` with a 35 s warm-up and a 20 s window. One run each, in this order, on a
dedicated 32-core machine. "Withheld" is the CPU time that its host withheld, in seconds.

| Undone | Withheld | p99 lag | p99 read | p99 ack | p99 direct write | Ledger's cores |
|---|---|---|---|---|---|---|
| Nothing, as the machine's first run | 47 | 3.33 s | 17.4 ms | 1.7 ms | 0.60 s | 6.1 |
| Commits wait for the followers' execution | 8 | 3.27 s | **17.7 ms** | 1.7 ms | 0.56 s | 5.5 |
| Freed memory is kept | 11 | 3.30 s | 7.9 ms | 2.4 ms | 0.58 s | 5.7 |
| Snapshots half as often, and staggered | 6 | 3.30 s | 8.6 ms | 2.0 ms | 0.57 s | **6.1** |
| One wake-up of the Raft thread per batch of reads | 166 | 3.30 s | 14.9 ms | 6.6 ms | 0.54 s | 5.9 |
| Three execution threads instead of eight | 82 | 3.29 s | 12.3 ms | 5.5 ms | 0.55 s | 5.5 |
| Short time slices for the read path | 2 | 3.29 s | **10.2 ms** | 1.6 ms | 0.56 s | 5.3 |
| The margin grows after a missed deadline | 1 | 3.29 s | 7.0 ms | 1.5 ms | 0.56 s | 5.4 |
| Half of the late arrivals reserved | 1 | **3.39 s** | 6.8 ms | 1.6 ms | 0.46 s | 5.4 |
| Nothing | 2 | 3.29 s | 7.1 ms | 1.6 ms | 0.55 s | 5.4 |

Against the last row, waiting for the followers gains 10.6 ms of read p99 and short slices 3.1 ms. The smaller reserve gains 0.10 s of lag,
and costs direct writes 0.09 s. The rows for the wake-ups and the execution threads fell into minutes of contention on the host, and show
no gain that can be told from it. The first run on a new machine is slower, probably because the host supplies each page at its first use.

## The baseline against the result

`docs/performance.md` has the comparison of `f966ca1` with the baseline, on the whole files. An earlier one follows.

`baseline` (`7ef0de5`) and `fa2225a` ran alternately on a dedicated 32-core machine. The runs of `peak-hot` measured 25 s.

| `peak-hot` | Baseline | Result |
|---|---|---|
| p99 commit lag | 3.44, 3.41, 3.40 s | 3.27, 3.27, 3.27 s |
| Worst commit lag | 3.64, 3.98, 3.96 s | 3.98, 3.93, 3.62 s |
| Read p99 | 17.6, 13.3, 12.6 ms | 11.3, 10.9, 11.0 ms |
| Applied p99 | 2.3, 2.2, 2.2 ms | 1.9, 1.9, 2.1 ms |
| Direct write p99 | 0.48, 0.46, 0.46 s | 0.56, 0.55, 0.57 s |
| Runs that met every limit | 2 of 3 | 3 of 3 |

Direct writes pay 0.09 s for it. The smaller reserve makes more of them wait a block, and each commit waits for the followers.

| One run of the whole file at `fa2225a` | Floor | p99 lag | Worst lag | Read p99 | Applied p99 | Baseline's p99 lag, in an earlier run |
|---|---|---|---|---|---|---|
| `peak-rewrite`, passes | 15.6 s | 16.81 s | 17.94 s | 8.5 ms | 2.1 ms | 17.08 s |
| `peak-strict`, passes | 20.0 s | 21.34 s | 22.35 s | 7.6 ms | 1.9 ms | 21.41 s |

Further runs of the whole files at `1cda9d7` passed too: `peak-rewrite` twice, with a p99 lag of 16.81 s in both and a read p99 of 11.9 and
8.7 ms, and `peak-strict` once, with 21.34 s and 7.1 ms.
