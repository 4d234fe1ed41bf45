# Bug 197: a C `delegate` that had timed out was sent later

- **Found by** the independent test of clients.
- **Symptom.** `leasehold_call` timed out during an outage, without a `transaction_id`. Seconds later the client sent the request, which charged the fee and locked the keys.
- **Cause.** A remainder of bug 80. The timeout ended only the driver's own submissions, and that of a `delegate` belongs to the core's batches.
- **Fix.** The timeout removes a queued request, and ends a submission for which no other handle waits. One that was submitted alone returns its `transaction_id`.
- **What failed.** That left a batch for which other handles waited, and a handle's `resume` and `revoke`. Ending such a submission would be wrong: the others of a batch could report "no effect" for a request that it has executed, and a later `resume` could complete before the revoke arrives.
  So the timeout withdraws it. The client sends no further copy, and looks up the receipt until the transaction has expired. Only then do the others repeat their requests. A `resume` or `revoke` whose only transaction names one delegation returns its `transaction_id`.
- **Cost.** If the withdrawn transaction was lost, the others of its batch and a repetition on the same handle wait for its expiry, normally 10 s.
- **Tests.** `client-core/tests/core/withdrawals.rs`, and two tests of expired requests in `delegate_batches.rs`; `delegate_that_expires_during_an_outage_pays_no_fee_afterwards`; the cases `sdks/c-timed-out-delegate-is-sent-later`, `sdks/c-timed-out-revoke-is-sent-later` and `sdks/c-timed-out-revoke-cannot-be-resolved`.
