# Bug 443: prefetches were unbounded, and shared one queue

- **Found by** the independent tests of the store and of limits. 1,500 refused claims of prefixes delayed other writes by up to 78 s, and took gigabytes.
- **Cause.** The leader started and announced every queued transaction's prefetches at once, before any check. Each scan held up to 64 MiB, and the meter counted neither scans nor bytes.
- **Fix.**
  - A claim without the permission lists no reads, and a repeated or refused commit starts none.
  - `PrefetchQueue` starts at most 64 lists of keys and 16 scans, and the flows take turns. A flow stops once it has loaded its part of 60,000 reads that no block has used yet. Followers learn of a prefetch when it starts.
  - A scan holds no values, and caches only those that a delegation could have.
  - Each KiB that is loaded or scanned counts as a read.
- **Not changed.** A permitted claim of 64 MiB still scans it on the sequencer before it fails, because an earlier error would change a rule. It costs its flow over two blocks of reads. Absent keys stay uncounted: a filter in memory answers for them, and counting them would cap the creation of records below the write budget.
- **Tests.** The last three of `ledger-core/tests/node/prefetching.rs`, and `quotas/prefetches-of-refused-claims-stall-writes`, in which the slowest other write now takes 0.4 s.
- **Cost.** One principal's transactions of one class load at most 75 MB/s from the store. With a backlog, the sequencer wakes every 2 ms.
