# Bug 138: a subscribed writer rolled back instead of replaying

- **Found by** the independent check of a history.
- **Symptom.** A sole writer with `replay` and `subscribe` lost all its uncommitted transactions when the executor died during a burst.
- **Cause.** An own update precedes its acknowledgement. Without that, the handle took the update for another writer's, which forbids a replay.
- **Fix.** A replaying handle takes its own update as the acknowledgement. Only ignoring the update would have resent a transaction that the application had seen without translating its version guards.
- **Tests.** `replays_an_own_update_whose_acknowledgement_was_lost`; the case `handles/subscribed-writer-rolls-back-instead-of-replay`.
