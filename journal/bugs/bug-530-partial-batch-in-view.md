# Bug 530: a reader of recordings could see a part of a batch

- **Found by** reading lsm-tree, in the test of other projects' bug reports.
- **Cause.** The end of a flush or a compaction advances the visible sequence number, also while a batch is being inserted. A reader could then see a row without its chunks.
- **Fix.** The writer takes a snapshot after each batch, which all readers share.
- **Test.** `a_view_has_no_part_of_a_later_batch`.
