# Bug 600: a repair revived an expired recording, truncated

- **Found by** the independent test of the storage fixes. The fix of bug 385 caused it.
- **Cause.** Each repair copied the old `recordings.salvaged` again. Its rows of matches that were live then looked live still, and its chunks created rows too.
- **Fix.** The latest catalog is copied first. A row that a later store may have expired only updates an existing recording, and a copied chunk never creates one.
- **Replaced.** A first fix compared the age of the store with the present height. By reading, it still revived an ended recording of a younger store through its chunks, and dropped retained recordings after a long outage.
- **Test.** `a_second_repair_revives_no_expired_recording`, and the case `recordings/salvage-revives-expired-recording`, which now also rejects frames before the `not_found`.
- **Cost.** A store that is older than the retention does not replace an unreadable row of a later one.
