# Bug 385: one bad bit discarded all recordings in favor of an empty peer

- **Found by** the independent test of leads: 62 of 100 recordings were lost when the second archive got a new disk. A later test of the operator's tools found that the expiry of a corrupt chunk did the same to an only archive, and that no alert fired.
- **Cause.** A corrupt store was discarded once the peers merely answered, or without any peer if the writer or the compactor met the damage. The next discard deleted it.
- **Fix.** The corrupt store is renamed and becomes a source (`salvage.rs`). Its readable rows and chunks are copied into the new store, and a binary search finds the end of each unreadable range. Meanwhile the archive is not current and refuses its peers, which would otherwise conclude that nobody has the rest. An old store is deleted only after it was copied again. A `recordings.replaced` of 0.2.0 is copied too. Each replacement counts as a read error.
- **What failed.** The first fix revived expired recordings from an old store, in which they were live (`recordings/salvage-revives-expired-recording`). See bug 600.
- **Rejected.** Marking the bad chunks as gaps in place: each compaction would fail at that block again. Waiting for a complete peer: the compactor's failure stops all writes.
- **Test.** `a_corrupt_table_costs_only_its_unreadable_chunks_although_the_peer_is_empty`, `the_expiry_of_a_corrupt_recording_keeps_the_others`, and the cases `recordings/copy-discards-only-recordings`, `recordings/expiry-of-corrupt-recording-discards-all` and `monitoring/discarded-recordings-fire-no-alert`.
- **Cost.** The recordings take twice their space until the operator deletes the old files. An only archive answers `unavailable` while it copies its catalog. A store that cannot be opened is kept, but not copied (bug 534).
