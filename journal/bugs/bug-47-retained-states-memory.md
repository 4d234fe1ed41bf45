# Bug 47: small patches to large records exhaust a voter's memory

- **Found by** the independent stress test.
- **Symptom.** 100 matches that patched 50 MiB of records took 2.5 GiB on every voter, at a `max_state_bytes` of 512 MiB.
- **Cause.** A node retains the states of 40 blocks. A change copies its whole record, but was charged for the bytes of its delta.
- **Fix.** `copy_quotas.rs` derives two quotas per block from `max_state_bytes`, so that the retained copies take at most three quarters of it.
  - Checkpoints: each feed block carries the quota, and the executor spends credit on its delegation's size. The leader could not do this alone:
    a signed commit of one write can hold 64 checkpoints of 512 KiB, and an executor whose commits are deferred loses its lease.
  - Clients' transactions: the record map counts the shared pages that it copies, and the builder's meter of bug 52 limits them.
- **Rejected.** Retaining fewer states breaks the 40 blocks of watches and feeds. Storing differences needs records that are not contiguous, in every reader.
- **Cost.** With the default limit, a checkpoint of a 512 KiB delegation spends 2.2 writes of credit instead of 0.02. With a limit of 512 MiB it spends 69.
  Final checkpoints are priced by time only, so a mass revoke is not slowed by a low limit. `FeedBlock` has a new field.
- **Not covered.** Uncharged payments and the cleanup are [bug 181](bug-181-payments-ignore-state-limit.md). A checkpoint that has only a fence retains nothing, and is not priced. A block may always copy the
  3.2 MB that it can carry. So the docs ask for at least 1 GiB of memory.
- **Tests.** `spends_credit_on_the_bytes_that_the_ledger_copies_for_a_small_patch` (executor), `limits_the_bytes_that_small_writes_to_large_records_copy`
  (ledger-core), and the case `limits/small-patches-exhaust-ledger-memory`.
