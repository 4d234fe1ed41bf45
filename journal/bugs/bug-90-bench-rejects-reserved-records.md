# Bug 90: `bench` rejects reads of reserved records

**Found by** the independent stress test. With `reassign` and a full write budget, every read of a record that awaited its reassignment was a `wrong_read`.

**Cause.** The checker's model unlocked the records in the block that ended their delegation. A reservation keeps the lock.

**Fix.** The history's `ended` event has `reserved_block_count`, which is not 0 only for a match with `reassign` whose lease expired. For that many blocks
a read may show the ended delegation's lock, and only at its last sequence. The history's version is 3, and earlier ones read as having no reservation.

**Tests.** `accepts_the_lock_of_a_reserved_record_only_at_its_end_sequence_and_in_time` in `crates/checker`, and `checks/bench-rejects-reserved-records`.
