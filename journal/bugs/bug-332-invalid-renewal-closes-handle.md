# Bug 332: an invalid token in a renewal closed the handle at a rollback

- **Symptom.** A player renewed with a corrupt token while its executor was dead. The match had private records, and the handle closed with `CheckpointExpired`, although its previous token was valid.
- **Cause.** Without a channel a renewal succeeds at once. Only an executor's refusal brought the previous token back, and the read of the kept state comes first.
- **Fix.** The handle closes only when the ledger has withheld the checkpoint from each of its tokens. That also covers a renewal that arrives while a read with the expired token is in flight.
- **Tests.** `gets_the_state_of_a_rollback_if_either_token_of_a_renewal_is_valid`, and the case `handles/invalid-renewal-closes-handle-at-rollback`.
