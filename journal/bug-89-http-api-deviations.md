# Bug 89: a failed request had a receipt, and the HTTP API deviated from its documents

- **Found by** the independent tests of guards and of operations. The independent test of the clients found the receipts of `resume` and `extend`.
- **Symptom.** A write that failed after it had abandoned a match had a receipt, which means that it took effect. `resolveTransaction` also reported a refused `resume`, `extend`, `revoke` or `close` as a success. Five paths ignored a misspelt `chain_id`. With a silent voter, `/v1/voters` was up to 2 s old.
- **Cause.** Such a write is in a block, with its error. Those four requests are batches, which succeeded even if their only delegation failed. The paths had no extractor for their parameters. The voters' cache was dated after the timeout.
- **Fix.** The HTTP API and `resolve_transaction` report no receipt for a failed transaction. From block version 5, a batch of one delegation is refused with that delegation's error. Every path under `/v1` that takes no parameter refuses one. The voters are queried together once all connections have succeeded or timed out, and the cache is dated then.
- **Tests.** `request_for_one_delegation_has_a_receipt_only_if_it_takes_effect`; the cases `guards/failed-write-has-receipt`, `clients/receipt-confirms-failed-resume`, `guards/unknown-parameter-is-accepted` and `operator/voter-list-older-than-a-second`.
