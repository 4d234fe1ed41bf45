# Bug 573: a corrupt standby never told the ledger

- **Found by** the independent test of recovery, from the code.
- **Cause.** Only the primary could detach it. If that was cut off, its expiry promoted the corrupt standby, and the primary could not recover.
- **Fix.** From block version 7 (`accepts_detachment_by_standby`), a standby that cannot apply its stream detaches itself.
- **Tests.** `detaches_itself_with_a_corrupt_replica_so_that_the_primary_recovers`, `standby_detaches_itself_from_version_7_on`.
