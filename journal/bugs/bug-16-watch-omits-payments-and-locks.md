# Bug 16: a watch omitted refunds, held credits and the end of a prefix's lock

- **Found by** the independent tests of payments and of a studio's backend.
- **Symptom:** a delegation's watch missed the refunds and credits of its records. An absent key kept its old lock and hold reason.
- **Cause:** a delegation's watch had only the keys of the delegation's own transitions, and those list no absent key under a prefix.
- **Fix:** `ledger-state/src/watches.rs` adds the written keys that the delegation holds before or after the block. After a transition it compares the delegation's keys and waiting credits with the parent state.
  That also covers an extension, a queued settlement, a failover that changes which executor may read, and a change of the standby.
  A deletion under an owned prefix is reported without a lock, since nothing could announce that lock's end.
- **Cost:** a node with watches reads those keys in two states. An outcome reports every credit that it queues.
- **Test:** `watches::previous_read_and_watch_block_equal_the_next_read` in `ledger-state`.
