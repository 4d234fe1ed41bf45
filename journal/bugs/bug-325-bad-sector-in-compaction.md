# Bug 325: a bad sector that a compaction read restarted its node forever

- **Found by** reading which reads of the store can mark it as corrupt.
- **Cause.** A compaction's `EIO` counted as a failed write, after which the node exits and keeps its data. Each start repeats the merge, and so that compaction, before the scrub of a large store has reached the sector.
- **Fix.** After that error the store reads the files of its tables, the newest level first. It is corrupt if one of those reads fails. After a failed write, the node's exit therefore waits for one pass over the store.
- **Not chosen.** Counting each `EIO` of a compaction as corruption. A short outage of storage that three voters share would then set their logs aside.
- **Tests.** `reports_corruption_if_a_compaction_cannot_read_a_table`; the case `storage/bad-sector-in-compaction-restarts-voter`.
