# Bug 209: the token of a closed slot made `add_keys` fail

- **Found by** a lead from the independent tests.
- **Symptom.** After a player's slot was closed, adding a public key that its token hid still failed with `invalid`. So did an expired token.
- **Cause.** The client kept each slot's latest `readable` for as long as it had a handle.
- **Fix.** Before it refuses, the client reads the height and the closed slots from the ledger, and drops the tokens that are no longer valid.
- **What failed.** That left the transactions that create such a key, because `submit` cannot wait. They were refused for good if another client had closed the slot.
  Now `submit` queues such a transaction with the tokens that forbid it. The handle sends it after a linearizable poll that finds none of them valid, and rejects it unsent otherwise.
  A refresh in the background would have failed the first call, which no program repeats after `invalid`.
- **Cost.** One read, only if the check fails at first. The handle's later transactions wait for it, and `submit` reports the refusal as a `Rejected` event.
- **Tests.** None remain: the fix of bug 42 removed this check.
