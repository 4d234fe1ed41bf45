# Bug 19: a lagging node refused a committed transaction for good

- **Found by** the independent test of consensus.
- **Symptom:** a follower that had been paused answered the bytes of a committed transaction with `unauthorized` or `invalid`.
- **Cause:** a session checked the signer and the validity against its own state, however old.
- **Fix:** such a refusal waits for a read index. The node then returns the receipt, repeats the check, or answers `unavailable`.
  If the transaction passes now, or a leader disagrees with the node that relayed it, the client is told to send it again.
- **Cost:** those refusals take one round trip to the leader, and need a majority.
- **Test:** `refusals::refuses_a_transaction_only_on_a_state_that_a_read_index_has_confirmed` in `ledger-core`.
