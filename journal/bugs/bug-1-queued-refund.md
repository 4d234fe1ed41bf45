# Bug 1: a queued refund debited the next match's record

- **Found by** the independent test of payments.
- **Symptom.** A match was abandoned among 400 others, and the next one took its prefix at once. The old refund took the new fee and removed its lock: a total of 110 of 100.
- **Cause.** The outcome frees a prefix while the refunds are queued. An absent source then has no holder, so nothing ran the refund before the next lock.
- **Fix.** From block version 5, `run_refunds` drops each refund whose source its row does not hold. Such a source was absent at the outcome, so the refund is 0.
- **Cost.** One lookup per refund. Balances that the bug has already changed stay as they are.
- **Tests.** `queued_refund_does_not_debit_the_next_match_under_its_prefix`; the case `payments/queued-refund-debits-locked-record`. `random_economy.rs` checks totals, locks and versions in random histories.
