# Bug 215: a delegation whose state did not arrive neither committed nor ended

- **Found by** the independent test of recorded histories. It is bug 49 in the other direction.
- **Symptom.** The path from the voters to an executor dropped large packets. A match that moved there was neither served nor writable. A standby that was promoted there answered `applied`, and never committed or rolled back.
- **Cause.** Blocks and renewals are small, so the lease lived, and nothing bounded the read of a grant, an addition or a module.
- **Fix.** After the second timeout without progress, the executor asks its voter for packets of at most 576 bytes (`SetSegmentLimit`), and the read completes. If it still fails three times and for 12 blocks (bug 227 lengthened that), the executor revokes the delegation, or moves the matches of the module. A promoted delegation gets 36 blocks and a handover, because its revoke would revert transactions. If the revoke is lost too, the executor gives up its lease.
- **Also fixed.** The first read assumed a round trip of zero. At 1.7 s it timed out, and the reconnection cost the lease. Reads now allow for the round trip of the renewals.
- **Cost.** A system call per packet on both sides for 60 s. While the fault lasts, a large read stops the feed for about 2 s once a minute. A delegation that cannot be loaded ends as revoked without a report, and a promoted one then loses what it has applied since its last checkpoint.
- **Tests.** `crates/executor/tests/engine/downloads.rs`; the cases `programs/unloadable-successor-stays-locked` and `standbys/promoted-standby-never-commits`.
