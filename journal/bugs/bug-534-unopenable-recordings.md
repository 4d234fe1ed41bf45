# Bug 534: one bit in a table's metadata loses all recordings of an only archive (open)

- **Found by** the test of the fix of bug 385.
- **Cause.** fjall refuses to open a database if its manifest or one table's metadata is corrupt. The store is then kept in `recordings.replaced*` and an alert fires, but nothing of it is copied.
- **Not tried yet.** Reading the journals and each intact table without fjall's recovery. An open that fails for a transient reason is also repeated only at the next start.
- **Test.** The case `recordings/corrupt-table-metadata-discards-all` is an expected failure.
