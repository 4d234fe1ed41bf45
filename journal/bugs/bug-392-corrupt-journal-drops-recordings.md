# Bug 392: a bad sector in the journal silently dropped all later recordings

- **Found by** the test of other projects' bug reports.
- **Cause.** fjall takes any unparsable entry for a torn write, and truncates its journal there.
- **Fix.** The file `synced` has the sequence number of the last synced batch. Before fjall opens the store, `journal.rs` parses the journals. Damage before a synced batch, or a missing synced batch, is corruption. The store is then replaced as for bug 385, and only its damaged batches are left out of the copy.
- **Test.** `a_damaged_journal_is_reported_and_costs_only_its_damaged_batch`, `a_short_journal_is_corrupt_only_if_it_lacks_a_synced_batch`, and the case `recordings/corrupt-journal-drops-recordings`.
- **Cost.** A start reads the journals twice, and each sync adds an unsynced write of 16 bytes. 0.2.0 ignores the file. The parser depends on fjall's pinned version.
