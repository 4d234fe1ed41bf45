# Bug 217: allowances that were divided again added up to more than the free bytes

- **Found by** a lead of the independent test of recorded histories, which an engine test confirmed.
- **Symptom.** With intervals of 60 s, four executors gained a match one after the other. They applied 114,000 bytes under a quota of 60,000.
- **Cause.** The ledger divides the free bytes, and does not know the uncommitted growth. The first executor kept what it had applied under the whole allowance, the second got half, the third a third.
- **First fix.** An executor whose uncommitted growth exceeds a reduced allowance commits it at once, so the next division counts it.
- **Cost.** Early checkpoints for the grown delegations of an owner at its allowance, and a scan of the table in each such block.
- **What that left.** Until the first executor has learned of the division and its checkpoints have committed, the others can use their parts. Under a quota of 64 MiB, with uplinks of 32 kB/s, two executors applied 47.6 and 31.6 MiB. Direct writes then filled the quota, and the usage reached 143.3 MiB, above the documented bound of 128 MiB. With all matches started before any growth, it was 127.2 MiB. An exact bound needs the outstanding allowances in the ledger's state.
- **Attempt, not kept.** Limiting each lease's part of the pool to the greatest pool divided by the number of leases needs no new state, and no longer depends on where the matches are. The case then passes with 127.2 MiB. But if the second executor registers after the first has grown, they apply 50.4 and 31.6 MiB, and the usage is 146.0 MiB. It also refuses growth in plain use: with eight executors and all matches on one, an owner with an empty quota of 64 MiB could apply 7.8 MiB instead of 35.7 MiB. Each figure is from one run. Withholding the new part until the other leases have committed does not work either: a row does not show whether its delegation is idle or its checkpoint is delayed.
- **Fix.** The ledger stores a claim per lease and quota: at least every allowance that the executor may still use or have used. It falls when a commit confirms that the executor has processed the lower allowance and is within it, and a promotion copies it to the standby. The invariant is that the usage plus all claims stays within the limit plus one pool. New allowances and direct growth are both cut to that.
- **Rejected.** Keeping the claims alone within one pool. The first executor of an owner holds the whole pool, so the second, and every promoted standby, could not grow for the 2 s of a confirmation. With the usage in the invariant, the cut applies only near the limit.
- **A wrong first version** kept the claims when an administrator lowered a limit. Those of an 8 GiB quota then stopped all growth under a small one until each executor had confirmed.
- **Cost.** No byte in a commit. Every node divides the quotas at the end of a block, for the leases with events. A lease with one owner needs no scan for that, and a claim ignores a decrease of under an eighth, so few blocks write one.
- **Tests.** `usage_and_uncommitted_growth_exceed_a_limit_by_at_most_one_pool` checks the invariant after each block of 16 random histories. Without the claims, 11 of them exceed the bound of 800,000 bytes, by up to 315,000. Also `a_reduced_allowance_is_reserved_until_its_executor_confirms_it`, `commits_growth_early_once_other_executors_share_its_allowance`, and the case `quotas/divided-allowances-exceed-quota`.
