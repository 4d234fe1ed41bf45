# Bug 209: the token of a closed slot made `add_keys` fail

- **Found by** a lead from the independent tests.
- **Symptom.** After a player's slot was closed, adding a public key that its token hid still failed with `invalid`. So did an expired token.
- **Cause.** The client kept each slot's latest `readable` for as long as it had a handle.
- **Fix.** Before it refuses, the client reads the height and the closed slots from the ledger, and drops the tokens that are no longer valid.
- **Cost.** One read, only if the check fails at first.
- **Remains.** A transaction that creates such a key is still refused if another client closed the slot. Its check is synchronous, because transactions are numbered in the order of the calls, and no message tells a handle of closed slots. A fix needs such a message. Until then, `close_slots` on the issuing client ends the refusal.
- **Test.** `check_of_readable_ignores_a_closed_slot_and_an_expired_token`. The case `clients/closed-slot-still-refuses-created-key` shows what remains.
