# Bundles

## Problem

On 1,000 executors, 23% of the budget was charged to commits and held no checkpoint, most of it for the empty renewals of idle executors.
Each block also reserved a write for every due lease, 314 in all, so only 1,030 matches started per second.

## Options

| Option | Verdict |
|---|---|
| A new transaction type that wraps the parts | Not built. Commits execute as they arrive and are previewed to the followers, before their bundle is complete. A wrapper would need a second path through both. |
| Consecutive commits of different leases are one transaction | Chosen. The block already holds each part after its length, so that range is the bundle's encoding, and is charged whole. Execution, receipts and previews do not change. |
| Also bundle the commits of one lease | Not built. The packer already fills all but its last commit, and distinct leases make the summed delegations distinct. |
| Renewals keep carrying a write of checkpoints | Removed. A third of 1,000 busy executors would take 333 writes of each block, above the periodic share of 240, and in no order of age. |
| Scale all credits by the ratio of charged to credited writes | Rejected by calculation. Many tiny commits push the ratio toward 0.1, and one executor's burst would then get ten blocks of credit. The saving is below one write per commit, so it is granted per credited executor. |

A part never adds more than it costs alone, so every bound of the scheduler that counts whole writes still holds.

Joins shared one queue per owner with new delegations, which holds two blocks of writes and refuses the rest. They now have their own class.

## Results

One run each, with all processes on one otherwise idle machine of 32 cores, which `fleet` nearly saturates.

| `fleet` | Before (`078c97d`) | After (`4196a23`) |
|---|---|---|
| Commit lag, p99 | 4.42 s | 3.47 s |
| Writes for empty renewals, of 80,000 | 15,690 | 609 |
| Writes for checkpoints | 61,840 | 76,597 |
| `commit_overhead_fraction` | 0.231 | 0.019 |
| Ack, p99 | 8.0 ms | 11.9 ms |
| Read, p99 | 13.6 ms | 18.4 ms |

Both overheads are too low by an estimated 0.005 to 0.007, because the audit then measured a checkpoint in its own encoding, about 4 bytes longer than in a commit.
Acks and reads became slower. A likely cause, not profiled, is that the same cores encode and decode a quarter more checkpoints.

The changes were not run separately. By the writes above, bundled renewals give 19 of the 21 points of overhead, and the remainders the other 2.

`peak-joins` passes: a join takes 0.74 s and a leave 0.43 s at p99, where a join took 4.4 s. Its 8 executors gain next to nothing from bundles.

On 1,000 executors, 99,841 of 100,000 matches (at 1 tick a second) started within 75 s, which narrowly misses the aim. The remaining limit is the periodic
share: it leaves 1,400 writes a second for new delegations, from which the replacements of ended matches and their final checkpoints also come. [Start rate](start-rate.md) continues this.
