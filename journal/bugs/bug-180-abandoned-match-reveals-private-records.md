# Bug 180: an abandoned match showed the private records of the next one

- **Found by** a review of the fix of bug 101, as a suspicion about mass reverts. It needs no fault.
- **Symptom.** An owner revokes a match, and delegates its private records under a new name. For 10 minutes, anyone read their values from the old checkpoint, and their keys from the old `keys`. The outcome's `changed_keys` had those for a day.
  The same showed secrets that the owner had deleted after another principal's abandonment, from the close or the deadline until the row was archived.
- **Cause.** An outcome made the whole row public, although the row outlasts its locks.
- **Fix.** An abandoned delegation shows a private record to others only while it still holds the key, so it shows nothing that a read does not (`privacy/abandoned.rs`). From block version 5, its outcome names the private prefix instead of a key that was locked again.
- **Cost.** `changed_keys` is less specific for such keys. A node verifies the token of each request for a checkpoint with private prefixes.
- **Tests.** The last two of `withholding.rs` (ledger-state); the case `privacy/abandoned-match-reveals-private-records`.
