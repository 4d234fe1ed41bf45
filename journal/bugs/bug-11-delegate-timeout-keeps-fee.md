# Bug 11: a `delegate` that times out keeps its fee

**Found by** the independent test of payments. With a timeout of 3 s and a dead executor, the fee stayed in the pool.

**Cause.** The SDK looked once for a reverted delegation to abandon, before the lease had expired.

**Fix.** It waits for the lease's TTL plus 5 blocks, so such a call returns up to 8 s after its timeout. A revoke would be no faster, and could end a healthy match of the same name. A match whose executor lives stays active, and the call reports `outcome_unknown`.

**Tests.** `payments/delegate-timeout-keeps-fee`.
