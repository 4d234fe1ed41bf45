# Bug 217: allowances that were divided again added up to more than the free bytes

- **Found by** a lead of the independent test of recorded histories, which an engine test confirmed.
- **Symptom.** With intervals of 60 s, four executors gained a match one after the other. They applied 114,000 bytes under a quota of 60,000.
- **Cause.** The ledger divides the free bytes, and does not know the uncommitted growth. The first executor kept what it had applied under the whole allowance, the second got half, the third a third.
- **Fix.** An executor whose uncommitted growth exceeds a reduced allowance commits it at once, so the next division counts it.
- **Cost.** Early checkpoints for the grown delegations of an owner at its allowance, and a scan of the table in each such block.
- **Remains.** Until the first executor has learned of the division and its checkpoints have committed, the others can use their parts. Under a quota of 64 MiB, with uplinks of 32 kB/s, two executors applied 47.6 and 31.6 MiB. Direct writes then filled the quota, and the usage reached 143.3 MiB, above the documented bound of 128 MiB. With all matches started before any growth, it was 127.2 MiB. An exact bound needs the outstanding allowances in the ledger's state.
- **Attempt, not kept.** Limiting each lease's part of the pool to the greatest pool divided by the number of leases needs no new state, and no longer depends on where the matches are. The case then passes with 127.2 MiB. But if the second executor registers after the first has grown, they apply 50.4 and 31.6 MiB, and the usage is 146.0 MiB. It also refuses growth in plain use: with eight executors and all matches on one, an owner with an empty quota of 64 MiB could apply 7.8 MiB instead of 35.7 MiB. Each figure is from one run. Withholding the new part until the other leases have committed does not work either: a row does not show whether its delegation is idle or its checkpoint is delayed.
- **Tests.** `commits_growth_early_once_other_executors_share_its_allowance`. The case `quotas/divided-allowances-exceed-quota` shows what remains, and is an expected failure.
