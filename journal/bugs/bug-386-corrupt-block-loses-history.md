# Bug 386: one bad block in each of two histories lost both

- **Found by** the independent test of earlier tests' leads.
- **How it showed.** Both archives discarded their histories in favor of each other. One bad block also stopped a new archive's copy until its expiry discarded the only history.
- **Cause.** The only repair was to discard everything, as soon as any peer said that it served.
- **Fix.** The index has every change by key, so an archive rebuilds a corrupt, short or missing segment of its log from its own index, in slices between blocks (`log_repair.rs`). A history with a corrupt index keeps storing and serving until a copy from a peer with all retained heights has caught up with it. Errors of that copy never count against the history. A short history no longer overwrites a long `history.replaced`. A bad sector in a log now counts as corruption, and is repaired too.
- **Rejected.** Fetching the block from a peer leaves an only archive without a repair, and fails if both have a bad header in the same segment. Skipping the block leaves its index entries above the oldest view, where they hide later expiries.
- **Cost.** A repair scans the whole index, during which that segment is `unavailable` on this archive and does not expire. Replacing an index needs the space of two histories, as `history.replaced` did.
- **What remains.** If the archiver or its compaction cannot read the index, it cannot compute further changes, and sets the history aside at once, as it does if the index cannot be opened. An only archive then loses its intact changes: `an_only_archive_keeps_its_intact_changes_although_its_index_is_unreadable` is expected to fail. Only the index has the settled values of locked records, so the history cannot continue without it, and an archive cannot serve one history beside a later one.
- **Tests.** `an_only_archive_rebuilds_any_corrupt_or_missing_segment_from_its_index`, `a_corrupt_block_expires_like_any_other`, `keeps_a_history_with_a_corrupt_index_until_it_has_a_whole_copy`, and the cases `history/corrupt-block-stops-copy` and `history/expiry-of-corrupt-block-discards-history`.
- **What failed.** A rebuilt segment had its expired heights as empty blocks, which an index that had lost the end of its journal replayed as true (`history/rebuilt-segment-empties-replayed-index`). They now read as corrupt.
