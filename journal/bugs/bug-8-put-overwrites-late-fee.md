# Bug 8: a sole writer's put destroyed a late fee

- **Found by** a review of the documents, which only warned of it.
- **Symptom.** A writer put back the pool's value that it had just read, while joins paid into the pool. The fees in between vanished.
- **Cause.** A fee arrives between any two transactions, and a `put` says nothing of the value from which it was computed.
- **Fix.** Once a key has taken a late fee, the executor refuses to replace its nonzero balance without a guard on it. Standbys learn such keys from the log, and successors from the grant. Tracking what a channel was sent would not do: a handle receives the fee although its application computes with an older read.
- **Cost.** An unguarded `put`, `patch` or `delete` of such a pool fails even if its writer knew of the fee. These matches decode each transaction twice. A wire change, and one history entry per pool from block version 5. A fee that committed before the upgrade marks no key.
- **Tests.** `only_a_guarded_transaction_overwrites_a_late_fee`; the case `payments/put-overwrites-late-fee`.
