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
| Half of the expected late arrivals reserved, instead of all | `e184fd3` | About 0.2% of a block, by calculation |
| The executor's margin grows after a missed deadline | `13e3c95` | Not measured alone. With a fixed 10 ms, runs on a saturated machine used only 86 to 94% of the budget. |
| Commits wait for the followers' execution | `3f68c5a` | Costs about 13 ms: see [read-latency.md](read-latency.md) |

Not built: executing commits as they arrive, which would save up to 13 ms at the seal, and larger commits, which would save 0.1% in headers.
