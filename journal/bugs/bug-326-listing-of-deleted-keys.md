# Bug 326: a listing of deleted keys made a healthy leader hand over

- **Found by** reading what bounds one read of the store. The case needs 30,000 deletions at 3 ms per block, and any client can repeat the listing.
- **Cause.** A leader hands over after one wait of 3 s for its store. A range read passed over all deletions before its first entry, so its duration had no bound.
- **Fix.** `read_range` stops after 256 deletions, and returns the key at which the scan continues. Each wait is then about as long as one for a full set of pages.
- **Remains.** The scan as a whole still takes that time, until a compaction drops the deletions. See [open work](../open-work.md#the-record-store-on-disk).
- **Tests.** `reads_a_long_run_of_deletions_in_bounded_parts`; the case `storage/listing-of-deleted-keys-deposes-leader`.
