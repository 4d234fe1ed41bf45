# Bug 2: a replay ran after a late fee that it preceded

**Found by** the independent tests of payments and of the clients.

**Symptom.** A handle with `replay` emptied a pool, a late joiner paid into it, and the executor died. The total was then 140 of 150, or 110 of 100.

**Cause.** A successor applies pending additions when it loads. An addition has no sequence, so the handle saw an unchanged base, and
translated its version guards to the version after the fee.

**Fix.** The answer to `Query::Checkpoint` says whether the pending additions allow a replay: each is accepted, and pays no record that the
match held. If a successor has any addition, the handle reads that answer, and replays only if it allows it and the addition counts are equal.
It checks the count again on each reconnect. `AnnounceReplay` makes the executor close the channel at an addition that arrives during the replay.
Deferring that addition would save a rollback, but would let a stalled client block every join.

It costs more rollbacks: a replay is given up after an uncommitted late fee, or a join between the resume and the replay's end. A match that has had
an addition needs one ledger read and one more open before it replays.

**Tests.** `client-core/tests/core/recovery.rs`, `executor/tests/engine/replays.rs`, `ledger-state/tests/state_machine/kept_state.rs`.
