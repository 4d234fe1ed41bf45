# Bug 17: `add_keys` succeeded without its keys

**Found by** the independent test of payments.

**Symptom.** The executor declined Ann's join, Bob took the same seat, and both calls succeeded. A repetition of Ann's request also succeeded after she had left and Bob had joined.

**Cause.** The SDK and the ledger both took the delegation's lock on a key for that of this request.

**Fix.** The SDK reads the addition's status from the ledger after it has seen the keys, which adds one linearizable read to each join. From block
version 5 on, a name that remembers a request also remembers the last addition of each key that it adds later: one entry per key, charged to
its owner until 10 minutes after the name's end. A key that was added again before the upgrade has no entry.

**Tests.** `ledger-state/tests/state_machine/repeated_joins.rs`, and the case `payments/refunded-join-reports-success`.
