# Bug 381: the simulator reported a broken P6 after all executors had lost the ledger

- **Found by** a sweep, in seed 50004507 of 0.2.0.
- **Cause.** A false alarm. All executors were cut off for 6.4 s. The block with their expiries was published 11 s later, after an outage of the ledger, and `check_partner_removal` looked for a fault in the 6 s before the publication.
- **Fix.** The checker dates the end of a protection by the block's seal.
- **Test.** `accepts_a_revert_after_all_executors_have_lost_the_ledger`, which failed before. It is a seed, so a changed message changes its run.
