# Bug 141: `resolveTransaction` confirmed a refused `resume` or `extend`

- **Found by** the independent test of the clients.
- **Symptom.** After `outcome_unknown`, the receipt of a refused `resume`, `extend`, `revoke` or `close` had the result `ok`.
- **Cause.** Those requests are batches, which succeeded even if their only delegation failed.
- **Fix.** From block version 5, a batch of one delegation is refused with that delegation's error, and has no receipt. The receipt of a larger batch lists its failures.
- **Tests.** `request_for_one_delegation_has_a_receipt_only_if_it_takes_effect`; the case `handles/receipt-confirms-failed-resume`.
