# Bug 14: a watch omitted the deletion of an added record

- **Found by** the independent tests of payments, data and guards.
- **Symptom:** a match added an item and deleted it before the next checkpoint. A spectator's copy kept it, and showed it twice.
- **Cause:** a checkpoint's delta treats added records as absent, so deleting one changed nothing in the delta, which was the watch's only source.
- **Fix:** the checkpoint compares each added record with the value that it was added with. No hash changes.
- **Tests:** `watches::reports_deletions_by_a_checkpoint` in `ledger-state`. Its fixture asserts, after each block of a small state, that the previous read plus the watch block equals the next read.
  The simulator compared a watch block with itself (bug 106). It now compares a copy with the listing, after every block.
