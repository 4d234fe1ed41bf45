# Bug 183: a short outage ended the wait for a timed-out `delegate`'s refund

- **Found by** a review of the fix of bug 11.
- **Symptom.** The executor was dead, `delegate` timed out, and the ledger paused for 8 s. The call returned `outcome_unknown`, and the fee stayed in the pool of a resumable match.
- **Cause.** Each request of that wait had 5 s, and the first failure ended it.
- **Fix.** Each has 30 s, the SDK's default.
- **Cost.** With the ledger down, such a call returns 30 s after its timeout.
- **Not changed.** A cancellation and the timeout of `leasehold_call` still end the wait, as a longer outage did until [bug 236](bug-236-long-outage-ends-wait-for-refund.md). A cancelled call must send nothing more, since its close could end the match that the caller's repetition opens.
  The result is `outcome_unknown`, and the fee is not lost: a repetition opens or abandons the match, and the ledger abandons it after 10 minutes.
- **Test.** The case `payments/delegate-timeout-in-outage-keeps-fee`.
