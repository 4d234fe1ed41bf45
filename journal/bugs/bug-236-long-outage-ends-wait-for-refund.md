# Bug 236: an outage of over 30 s ended the wait for a timed-out `delegate`'s refund

- **Found by** a review of the documents against the promises.
- **Symptom.** The executor was dead, `delegate` timed out, and the ledger paused for 40 s. The call returned `outcome_unknown`, and the fee stayed in the pool for 10 more minutes.
- **Cause.** A remainder of bug 183. Each request of that wait had 30 s.
- **Fix.** Each has 24 hours, for which the ledger retains an outcome. A task that continues after the call would end with the process, and could close the match that a repetition opens.
- **Cost.** A `delegate` with fees or refunds whose records were locked, but whose handle did not open, returns only once the ledger is reachable. Its caller can cancel it, or close the client.
- **Not changed.** A cancelled call sends nothing more. The timeout of `leasehold_call` is a cancellation, since that function must return on time.
- **Test.** The case `payments/delegate-timeout-in-long-outage-keeps-fee`.
