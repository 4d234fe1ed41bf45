# Bug 446: deleted keys under an owned prefix made every archive fall behind

- **Found by** the independent tests of the history and of the limits.
- **Cause.** Each settlement listed the prefix in the index, which has every key of the retention.
- **Fix.** The archiver keeps the settled keys of each locked prefix in memory (`prefix_keys.rs`). It takes them from the state when the prefix is locked, so a reused prefix needs no scan either. After a restart it scans once for each running match.
- **Cost.** A second copy of those keys in an archive's memory.
- **Tests.** `a_settlement_does_not_scan_the_settled_view_for_the_keys_of_a_prefix`, and the case `history/deleted-keys-stall-archive`. The check of P8 compares both computations in every block of the state machine's tests and of the simulator.
