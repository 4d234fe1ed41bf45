# Bug 3: a late fee's version repeated on the successor

- **Found by** the independent test of payments.
- **Symptom.** A pool was 410 at version 4.0 before a revert, and 110 at version 4.0 after it. A stale guard held: 900 of 600.
- **Cause.** A deposit's target got the ledger version of the `AddKeys`, although its value depends on uncommitted transactions.
- **Fix.** An addition with deposits has the version `dDELEGATION.N`, where N is 2^52 plus its number. The log entry carries it to standbys and subscribers.
- **Cost.** A wire change. An update has one version, so the keys that such an addition adds get it too, and a guard on the executor with their ledger version fails.
- **Tests.** `version_of_a_late_fee_does_not_match_on_a_successor`, `random_economy.rs`; the case `payments/late-fee-version-repeats-on-successor`.
