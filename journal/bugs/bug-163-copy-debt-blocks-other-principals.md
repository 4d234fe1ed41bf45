# Bug 163: one principal's copy debt delays the others

- **Found by** the independent review of the fixes.
- **Symptom.** At a chain limit of 512 MiB, five writes to 1,024 large records each delayed another principal's small write by 16 s.
- **Cause.** Read: since the fixes of bugs 47 and 52, `Bucket::admits_flow` refuses every flow, also one without debt, while the total debt is at its limit. Those fixes stay, because the old bugs needed no low limit.
- **Fix.** While that debt is at its limit, a reserve of a quarter of the quota admits small transactions. The leader measures each on a trial copy of the block, and admits it if it fits into half of the reserve's free bytes, so a smaller one always finds room.
- **Rejected.** Exempting flows without debt allows 64 MiB for each principal and class. A count of named records misses the credits and refunds that a transaction causes.
- **Cost.** While the debt is at its limit, a small transaction runs twice, and a large one has one discarded trial. The large ones wait up to a third longer.
- **Tests.** `serves_small_transactions_while_other_principals_owe_the_whole_copy_burst` (ledger-core); the case `limits/copy-debt-blocks-other-principals`.
