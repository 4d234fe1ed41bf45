# Bug 41: credits and small records passed every quota

- **Found by** the independent tests of payments and permissions.
- **Symptom.** Under a quota of 1 MiB, the credits of finishes took 87 MiB, and records of one byte took 4.7 MiB.
- **Cause.** An executor counted no credit against its allowance, and a key as its text and 8 bytes, where the ledger charges twice the text and 64.
- **Fix.** Allowances are measured in the ledger's charge. Each distinct target of a finish counts as a held credit, beyond 8 KiB per finish. Added records, which the ledger has charged already, no longer count, which also fixes that part of bug 85.
- **Cost.** At a full quota, a finish that pays more than about 60 records is refused, even if they exist: the executor cannot know. The exempt 8 KiB per live match can still pass a limit. Without them, no match could pay its winner at a full quota.
- **Tests.** `allowances.rs` of the executor; the cases `guards/final-credits-bypass-quota`, `economy/finish-credits-exceed-quota`, `economy/small-records-exceed-allowance` and `design/added-keys-use-up-allowance`.
- **Open.** At a full quota, a finish that pays over about 60 records is refused even if they exist. Each finish can also pass a quota by 8 KiB. The independent review of the fixes showed it with `guards/quota-refuses-finish-without-growth`.
