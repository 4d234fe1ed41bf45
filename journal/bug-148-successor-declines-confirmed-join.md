# Bug 148: a successor declines a join for which `add_keys` has succeeded

- **Found by** the independent check of a history.
- **Symptom.** A match was at its limit of records in a checkpoint, deleted some, and accepted a join. Its executor died, and the successor declined the join and refunded its fee. No call got `join_refunded`.
- **Cause.** Acceptance is not durable. The ledger checks the checkpoint at the time of the request, the executor its applied state, and the successor a checkpoint that was in flight between the two.
- **Open.** Not tried. The executor could also check the sizes of its committed and in-flight checkpoints. A check in `Query::Addition` alone would race with the latter, and waiting for a checkpoint would cost each join a write.
- **Tests.** The case `history/successor-declines-confirmed-join`, an expected failure.
