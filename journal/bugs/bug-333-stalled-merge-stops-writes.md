# Bug 333: a leader whose merges had stalled deferred writes forever

- **Found by** reading what ends the leader's deferral of transactions. Shown on real processes, with syncs of the store that never return while those of the log do.
- **Cause.** Above its limit of unmerged changes a leader waits for its own merge. Only stalled reads and a stalled log made it hand over, so one voter's store stopped a chain with four healthy ones.
- **Fix.** A leader above that limit hands over once 80 blocks have passed above half of it without a merge. That covers a stalled snapshot too. A new leader that is already above the limit starts without a burst, so handovers among five slow stores admit only the reserve for small transactions.
- **Not chosen.** A timeout of 3 s, as for reads. Under full load a healthy leader can be above the limit while its snapshot waits 40 blocks to become the restart point.
- **Tests.** Those of `ledger/src/merge_monitor.rs`; the case `storage/stalled-merge-stops-writes`.
