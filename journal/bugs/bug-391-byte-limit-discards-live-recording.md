# Bug 391: the byte limit discarded a live recording for good

- **Found by** the independent test of audiences, and for the retention by that of the operator's tools.
- **Cause.** A recording whose upload preceded its block was indexed like an ended one, so the eviction removed its future too. The retention had the same mistake.
- **Fix.** The eviction skips a recording that no block has shown, and the retention one whose number the ledger has yet to reach. A live recording that 0.2.0 has evicted accepts chunks again.
- **Test.** `no_limit_removes_a_recording_whose_block_the_archive_has_yet_to_see`, and the cases `recordings/byte-limit-discards-live-recording` and `recordings/new-archive-expires-live-recording`.
- **Cost.** An owner can exceed its limit by such recordings until the archive has caught up.
