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
