# Bug 170: blocks of over 1.2 s stopped all checkpoints of a distant executor

- **Found by** the review of the fix of bug 61 as a lead, and the independent test of histories, which found the cause.
- **Symptom.** With syncs of 1.3 s and a round trip of 30 ms, an executor kept its lease and committed nothing. A match outlived its end, and a revoke rolled back everything since the disks had slowed.
- **Cause.** An executor reports its demand once per block. The next block opened 20 ms after the publication, before the report arrived. At the opening after that, the report was older than its timeout of 1.2 s, so no credit was ever issued.
- **Fix.** A report also lasts for two openings, however long those take.
- **Tests.** `keeps_a_report_for_two_openings_however_slow_the_blocks_are`; the case `checkpoints/slow-blocks-starve-checkpoints`.
