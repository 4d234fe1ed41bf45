# Bug 135: an abandonment refunded part of a chained fee

- **Found by** the independent review of the fixes.
- **Symptom.** A match took 100 from a wallet into a stack, and 10 from that stack into its pool. Its abandonment returned 90 to the wallet, and 10 to the stack.
- **Cause.** `run_refunds` chained only the refunds of uncovered additions. A refund to a temporary record was redirected to its remainder when it was declared, so a temporary stack lost the 10 to the remainder's target.
- **Fix.** From block version 5, what any refund returns to a key first covers the shortfall of that key's own refunds. Remainders are followed afterwards.
- **Cost.** A refund to a temporary record that an earlier release declared has lost its named target, and is not chained.
- **Tests.** `outcome_refunds_fees_that_were_paid_from_each_other`; the case `payments/abandonment-refunds-part-of-chained-fee`.
