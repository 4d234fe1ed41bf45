# Bug 404: a failover refused growth at 0.2% of the limit

- **Found by** the independent test of limits: `quotas/failover-refuses-growth-far-below-quota`.
- **Cause.** Each promotion added all claims of the old primary to the new one, so eight groups multiplied them by nine. With 512 KiB per owner and lease, the claims could already be all free bytes.
- **Fix.** From block version 7 (`inherits_claims_once`), the old primary's claims count once more in total, until every new primary has confirmed its allowances, and allowances claim a quarter of the free bytes beyond the pool. In any version, the ledger answers `overloaded` if only outstanding allowances are in the way.
- **Rejected.** Dividing the claim among the new primaries: one of them can have all of the growth, and confirm last.
- **Tests.** `failover_refuses_no_growth_far_below_a_limit` for both versions, and `inherited_claim_counts_once_until_its_last_target_is_released`.
- **Cost.** An owner's own 512 KiB on an executor shrink from a quarter of the previous number of owners and executors on. The shared pool is unchanged.
- **Open.** An executor answers `quota_exceeded` to a burst above its allowance, even at a third of the limit, because it does not know the usage. `quotas/burst-gets-quota-error-below-limit` is expected to fail.
