# Who decides which checkpoints go into a block

At the peak the executors could send 8 to 50 times more checkpoint data than a block holds. Three designs were built.

| Design | Commit | How it works |
|---|---|---|
| Queue | `bca101c` | Each executor sends every due checkpoint at once. The leader serves commits in arrival order, and any commit renews the lease. |
| Computed shares | `f457716` | Each executor reads the leases after every block, and sends its fraction of all delegations times a block, less its commits that are still queued. |
| Credits | current | Executors report a histogram of weighted age. The leader grants the oldest work, and an executor snapshots only with credit. |

The queue is the kindest form of the naive design: a delegation still has one delta in flight, which bounds the queue to one round.

All runs below are single runs of 20 to 25 s with 8 executors, on a shared 32-core machine. The budget and the matches are scaled
down together, which keeps the floor. The two experiments were measured as the same changes on the code of `3f68c5a`.

## The queue against credits

At a tenth of the budget. "Equivalent" is the number of matches at the full budget.

| Payload | Matches (equivalent) | Queue: p99 lag | p99 hand-back | Healthy reverts | Credits: p99 lag | p99 hand-back | Healthy reverts |
|---|---|---|---|---|---|---|---|
| hot | 2,000 (20,000) | 3.97 s | 3.94 s | 0 | 1.84 s | 0.46 s | 0 |
| hot | 3,000 (30,000) | 5.92 s | 6.29 s | 0 | 2.66 s | 0.44 s | 0 |
| hot | 4,000 (40,000) | 8.22 s | 9.38 s | 3,536 | 3.50 s | 0.43 s | 0 |
| rewrite | 500 (5,000) | 5.15 s | 5.18 s | 0 | 2.35 s | 0.37 s | 0 |
| rewrite | 1,000 (10,000) | 9.80 s | 10.12 s | 207 | 4.40 s | 0.44 s | 0 |

The queue doubles the lag, because a checkpoint ages for one round in the queue after its ticks have waited one round for it.
It reverts healthy matches once a round nears the lease's 6 s: between 30,000 and 40,000 hot matches, and between 5,000 and 10,000
that rewrite. Beyond that it collapses, because resumes and lost commits add to the load. On a much busier machine, 4,000 rewriting
matches had 38,375 reverts and used 21% of the budget, where credits had none.

## Computed shares against credits

At a fifth of the budget.

| Load | Design | p99 lag | Worst lag | p99 hand-back | p99 direct write | Writes/s of 400 |
|---|---|---|---|---|---|---|
| 8,000 hot matches | Shares | 4.33 s | 5.23 s | 0.98 s | 0.42 s | 374 |
| | Credits | 3.49 s | 3.94 s | 0.44 s | 0.55 s | 397 |
| `mixed`, scaled down | Shares | 3.00 s | 9.72 s | 1.21 s | 0.43 s | 383 |
| | Credits | 2.96 s | 3.62 s | 0.52 s | 0.53 s | 368 |

An executor cannot know what the other classes will take, so its commits either overflow into the next block or leave a gap. A count
of delegations also says nothing about their sizes and weights, so a small executor with a large delegation waits. Credits were
chosen. They cost direct writes about 0.12 s at p99, because one that arrives after the credits went out may wait a block.

## Building a block in two steps

The queued transactions are executed before the credits are sized. A fifth of the direct writes in the peak scenarios fail, and
sizing the credits from the queue's length would have left their writes unused.

## Other loads

One run each at the full budget, on the shared machine. None had a violation or a healthy revert.

| Scenario | p99 lag | Worst lag | p99 hand-back | p99 direct write | Writes/s | Result |
|---|---|---|---|---|---|---|
| `few-matches` | 0.49 s | 0.85 s | 0.49 s | 0.44 s | 706 | passes |
| `small-writes` (floor 5.1 s) | 5.49 s | 5.98 s | 0.47 s | 0.54 s | 2,000 | passes |
| `bursts` | 6.71 s | 8.43 s | 0.55 s | 0.62 s | 1,994 | passes |
| `mixed` | 4.00 s | 7.57 s | 0.59 s | 0.54 s | 1,762 | misses its limit of 7 s on the worst lag |

In `bursts` the p99 lag per second rose from 2.8 s to 7.5 s while 10,000 matches started during the flood, and ended at 2.8 s.
All 10,000 were granted within 7.9 s.

## Weights and large checkpoints

`mixed` left 13% of the budget unused, and its 512 KiB delegations sometimes waited two rounds. The first guess was that a report names
the cost of only the first checkpoint in line, so that a later one gets part of its 129 writes. That would have needed a new field on the
wire, and it explains at most 3%.

The cause was the order. A report sorted by the weighted age at that moment, and the snapshots by the weighted age 350 ms later. Meanwhile
a match of weight 4 gains 1.4 s, and one of weight 1 only 0.35 s. The small checkpoints overtook a large one and took part of its credit,
the rest was too little for it, and nothing else was due. Reports now use the ages at the time of the snapshots.

| `mixed`, one run each on a shared 32-core machine | p99 lag | Worst lag | Writes/s |
|---|---|---|---|
| Ages at the report | 4.04 s | 7.79 s | 1,730 |
| Ages at the snapshots, with no other change to the servers | 3.22 s | 3.95 s | 1,937 |

## 1,000 executors

`fleet`, shortened to 28 s, on a 32-core machine that its host left short of CPU time: charged commit capacity without checkpoint
bytes was 6.1% of the budget (7.0% in a full-length run on the shared machine). Six checkpoints fit a write, and a renewal carries
them, so only 93 of 53,525 writes were empty renewals. The p99 lag was 3.95 s, with no violation and no healthy revert, and the
leader used 1.3 cores. That run missed `resume_s`, with 9.4 s against 9 s.
