# Bug 184: the payout example exited at a full quota

- **Found by** a review of the fix of bug 143.
- **Symptom.** With its principal at the quota, the first payment to a new wallet ended it with `quota_exceeded`.
- **Cause.** That refusal was not among those that it retries.
- **Fix.** It reports the refusal, and repeats the round after 1 s, as for [bug 190](bug-190-payout-service-skips-after-permission-change.md).
- **Test.** The case `outcomes/payout-service-exits-at-quota`.
