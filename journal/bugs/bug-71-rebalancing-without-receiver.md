# Bug 71: rebalancing ended matches without a successor

- **Found by** the independent test of executors.
- **Symptom.** The idle executor was stopped just after a round had asked the busy one to move matches. Those ended as resumable, also with `reassign`, although their executor was healthy.
- **Cause.** The ledger could not tell such a move from that of a drain, or of an unreachable executor, and so never chose the same lease.
- **Fix.** The final checkpoint has its own ending, `Rebalanced`. Its successor goes to another executor of the region, or else stays. To do that for every move would keep an unreachable executor's records locked.
- **Cost.** A new variant in blocks of version 5.
- **Tests.** `rebalanced_delegation_stays_on_its_lease_unless_its_region_has_another`, `serves_the_successor_of_a_rebalanced_delegation_that_no_other_executor_takes`; the case `standbys/rebalancing-ends-matches`.
