# Bug 89: a failed request had a receipt, and the HTTP API deviated from its documents

- **Found by** the independent tests of guards and of operations.
- **Symptom.** A write that failed after it had abandoned a match had a receipt, which means that it took effect. Five paths ignored a misspelt `chain_id`. With a silent voter, `/v1/voters` was up to 2 s old.
- **Cause.** Such a write is in a block, with its error. The paths had no extractor for their parameters. The voters' cache was dated after the timeout.
- **Fix.** The HTTP API and `resolve_transaction` report no receipt for a failed transaction. Every path under `/v1` that takes no parameter refuses one. The voters are queried together once all connections have succeeded or timed out, and the cache is dated then.
- **Tests.** The cases `access/failed-write-has-receipt`, `sdks/unknown-parameter-is-accepted` and `monitoring/voter-list-older-than-a-second`.
