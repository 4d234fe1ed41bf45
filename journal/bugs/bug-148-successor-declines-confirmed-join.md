# Bug 148: a successor declines a join for which `add_keys` has succeeded

- **Found by** the independent check of a history.
- **Symptom.** A match was at its limit of records in a checkpoint, deleted some, and accepted a join. Its executor died, and the successor declined the join and refunded its fee. No call got `join_refunded`.
- **Cause.** Acceptance is not durable. The ledger checks the checkpoint at the time of the request, the executor its applied state, and the successor a checkpoint that was in flight between the two.
- **Fix.** Each addition requests an urgent checkpoint, and `add_keys` succeeds only when the ledger reports that one has covered it. That also covers a fee's target that is too short in the checkpoint, and a join that an abandonment refunds.
- **Rejected.** The executor could check its committed and in-flight checkpoints before it accepts. That needs the values of a checkpoint in flight, declines joins that fit, and leaves bug 25.
- **Cost.** A join takes about one block longer, and has a checkpoint of its own. It waits through a ledger outage or a slow upload, and then gets `outcome_unknown`. `peak-joins` was not run again: its p99 of 0.70 s should become about 1.1 s, above its limit of 1.0 s.
- **Tests.** `commits_an_addition_without_a_transaction`, `add_keys_succeeds_only_when_a_checkpoint_has_the_addition`; the case `payments/successor-declines-confirmed-join`.
