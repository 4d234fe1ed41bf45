# Bug 41: credits and small records passed every quota

- **Found by** the independent tests of payments and permissions.
- **Symptom.** Under a quota of 1 MiB, the credits of finishes took 87 MiB, and records of one byte took 4.7 MiB.
- **Cause.** An executor counted no credit against its allowance, and a key as its text and 8 bytes, where the ledger charges twice the text and 64.
- **Fix.** Allowances are measured in the ledger's charge, and each distinct target of a finish counts as a held credit until it commits. Those credits may also use a reserve of half the pool beyond the limit, from which the ledger deducts only their real growth. Added records, which the ledger has charged already, no longer count, which also fixes that part of bug 85.
- **What failed.** The first fix exempted 8 KiB per finish. The independent review of the fixes showed that it refused a payout to 100 existing wallets, and that the exemptions had no bound.
- **Cost.** After credits have added 32 MiB or a sixteenth of a quota beyond it, every finish with credits is refused until the quota has room.
- **Tests.** `allowances.rs` of the executor, `only_the_growth_of_final_credits_beyond_a_limit_uses_their_reserve`; the cases `quotas/quota-refuses-finish-without-growth`, `quotas/final-credits-bypass-quota`, `quotas/finish-credits-exceed-quota`, `quotas/small-records-exceed-allowance` and `quotas/added-keys-use-up-allowance`.
