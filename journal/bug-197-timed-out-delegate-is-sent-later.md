# Bug 197: a C `delegate` that had timed out was sent later

- **Found by** the independent test of clients.
- **Symptom.** `leasehold_call` timed out during an outage, without a `transaction_id`. Seconds later the client sent the request, which charged the fee and locked the keys.
- **Cause.** A remainder of bug 80. The timeout ended only the driver's own submissions, and that of a `delegate` belongs to the core's batches.
- **Fix.** The timeout removes a queued request, and ends a submission for which no other handle waits. One that was submitted alone returns its `transaction_id`.
- **Not covered.** A signed batch is still sent for its other members, and so are a handle's `resume` and `revoke`. Ending the batch and repeating the others alone could report "no effect" for a request that the batch has executed.
- **Tests.** `sends_an_expired_request_only_in_a_batch_for_which_another_handle_waits`; the case `clients/c-timed-out-delegate-is-sent-later`. `clients/c-timed-out-revoke-is-sent-later` shows what remains.
