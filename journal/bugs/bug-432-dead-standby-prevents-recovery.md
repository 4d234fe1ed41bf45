# Bug 432: a dead standby was promoted, so the returning primary could not recover

- **Found by** the independent test of recovery: `standbys/dead-standby-prevents-recovery`.
- **Cause.** A primary's expiry promotes its standby, even one that is about to expire. The recovery then had only the standby as its holder.
- **Fix.** From block version 7 (`keeps_expired_primaries`), the promotion of a standby within six blocks of its own expiry is *provisional*. That executor fences itself until its next commit is included. Until then the ledger remembers the old primary, and a recovery has both as holders, each with its term. The first to register gets the offer, and a decline or a restart passes it to the other.
- **Rejected.** Inferring from a missing commit that the standby has not served: it acknowledges transactions without one, and the old primary lacks those. Not promoting it: a standby that is only late would drop its replica.
- **Tests.** `old_primary_recovers_unless_its_promoted_standby_has_committed` for both versions and across the finalization, two more beside it, and the executor's `overdue_standby_serves_nothing_between_its_promotion_and_its_next_commit`.
- **Cost.** An executor that is promoted while it has missed two renewals pauses all its matches until its next commit.
- **Open.** In the mirror image, a paused standby whose lease expires first is detached, and cannot recover for its dead primary (`standbys/expired-standby-cannot-recover`). That needs the symmetric rule.
