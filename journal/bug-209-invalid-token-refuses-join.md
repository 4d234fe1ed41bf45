# Bug 209: the token of a closed slot made `add_keys` fail

- **Found by** a lead from the independent tests.
- **Symptom.** After a player's slot was closed, adding a public key that its token hid still failed with `invalid`. So did an expired token.
- **Cause.** The client kept each slot's latest `readable` for as long as it had a handle.
- **Fix.** Before it refuses, the client reads the height and the closed slots from the ledger, and drops the tokens that are no longer valid.
- **Cost.** One read, only if the check fails at first.
- **Test.** `check_of_readable_ignores_a_closed_slot_and_an_expired_token`.
