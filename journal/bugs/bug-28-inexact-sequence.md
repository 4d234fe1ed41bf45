# Bug 28: another writer's sequences were reported as exact

**Found by** the independent test of earlier leads.

**Symptom.** A subscribed writer lost its acknowledgements, and learned its outcomes from the ledger with `isSequenceExact` and another writer's sequences.

**Cause.** The handle added the number of transactions to the last sequence that it had seen, which included its own unacknowledged updates.

**Fix.** It adds them to the last sequence that is known to precede them. This has no cost.

**Tests.** `infers_an_exact_sequence_only_if_no_other_writer_can_have_it` in `client-core/tests/core/recovery.rs`.
