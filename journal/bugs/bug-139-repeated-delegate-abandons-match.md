# Bug 139: a repeated `delegate` abandoned another handle's match

- **Found by** the independent test of clients.
- **Symptom.** The executor died before the first checkpoint. A second client's repetition timed out, and closed the match that its server would have replayed.
- **Cause.** A regression of the fix of bug 11, which abandoned after every timeout.
- **Fix.** Only the call that created the delegation abandons it.
- **Not covered.** A repetition whose first attempt paid the fee leaves the refund to the end of the 10 minutes in which the name is resumable.
- **Tests.** The case `handles/repeated-delegate-abandons-replaying-match`.
