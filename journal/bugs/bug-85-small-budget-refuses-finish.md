# Bug 85: a small write budget refused a small finish

- **Found by** a review of the executor, and then reproduced.
- **Symptom.** At 25 writes/s, a match of one 8-byte pool could not pay 50 wallets.
- **Cause.** The check that a final checkpoint fits a block assumed that each operation adds four times its size to the values, also a credit.
- **Fix.** It uses the size that the transaction really gives the records. It still reserves 20 KiB for the rest of the checkpoint.
- **Tests.** `small_budget_limits_a_finish_by_the_real_size_of_its_records`; the case `payments/small-budget-refuses-finish-credits`.
