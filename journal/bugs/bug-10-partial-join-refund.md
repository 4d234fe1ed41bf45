# Bug 10: a declined join refunded part of its fee

- **Found by** the independent test of payments.
- **Symptom.** A wallet paid 100 into an added stack, which paid 10 into the pool. After `join_refunded` the wallet had got 90.
- **Cause.** All refunds are debited before anything is paid, so what returned to the stack funded none.
- **Fix.** From block version 5, the refunds of a join that did not happen also draw on its deposits and refunds that return to their source. That covers a decline, a finish and an abandonment.
- **Cost.** Nothing unless such a refund exceeds its source's balance.
- **Tests.** `join_that_does_not_happen_refunds_fees_that_were_paid_from_each_other`; the case `payments/declined-join-keeps-part-of-fee`.
