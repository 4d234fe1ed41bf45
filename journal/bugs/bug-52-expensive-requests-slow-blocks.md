# Bug 52: one application's requests slow the blocks, and with them every expiry

- **Found by** the independent tests of guards, of payments, and of the earlier leads.
- **Symptom.** A dead executor's records stayed locked for 19 to 30 s under four loads: additions to 64 KiB records, 1,023 credits to one such record,
  failing `add_keys` with 95,000 transfers, and a flood of submissions through the followers.
- **Cause.** The write budget counts a transaction's encoding, and not its work. The sequencer thread sealed a block only when its input queue was empty,
  and relayed submissions were in that queue.
- **Fix.**
  - `builder/work_meter.rs` charges each client transaction's measured processor time to its principal and class, and defers flows that are in debt.
    A measurement covers every kind of expensive request, which a formula would not. Only the leader's choice depends on it, so no result does.
  - The sequencer thread handles only what is already queued before a deadline that has passed. Relayed submissions have a bounded queue of their own.
    That alone left the flood's case failing, because the messages also share the queues of consensus. So a node relays a bounded number of writes per block.
  - From block version 5, an uncharged payment counts once more for each 4 KiB of its record, and final credits to large records can be queued.
    Followers repeat that work, so it is a rule and not a measurement.
  - Checkpoints spend credit on the bytes that they copy: see bug 47.
- **Cost.** One system call before and after each client transaction. One principal gets at most 90 ms of the leader's processor per block and class.
  A transaction is not interrupted, so one block can still exceed the quota by one transaction, which later blocks repay.
- **Tests.** `metering.rs` (ledger-core), `final_credits_to_large_records_are_spread_over_blocks` (ledger-state), and the cases
  `limits/writes-to-large-records-slow-blocks`, `payments/credits-to-large-record-delay-revert`, `limits/failing-add-keys-slows-blocks` and
  `limits/relayed-requests-delay-seals`. Only the last covers the order of the thread's work.
