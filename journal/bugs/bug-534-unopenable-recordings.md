# Bug 534: one bit in a table's metadata lost every recording

- **Found by** the independent test of the storage fixes. 0.2.0 has it too.
- **Cause.** fjall cannot open a database with such a table, so the repair of bug 385 skipped the whole store.
- **Fix.** Before a corrupt store is opened, `tables.rs` rebuilds each such table from its data blocks, and keeps the original.
- **Test.** `a_table_with_corrupt_metadata_loses_no_recording`, and the case `recordings/corrupt-table-metadata-discards-all`.
- **Cost.** The space of that table. The code depends on lsm-tree's pinned version. A store is still kept, but not copied, if its manifest is corrupt, or a table is missing or has lost both its metadata and its first block. An open that fails for a transient reason is repeated only at the next start.
