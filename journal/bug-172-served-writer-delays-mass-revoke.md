# Bug 172: one served writer delayed a mass revoke on a strict budget

- **Found by** a review of the automatic revoke, by reading.
- **Symptom.** With one delegation per write and 100 writes a second, 800 matches whose writers were cut off stayed locked for 21.5 s. Without one other match that the same owner still reached, they ended after 9.8 s.
- **Cause.** The executor can revoke all delegations of an owner for one write, but only if it serves none. Otherwise it sent lists, which cost a write per delegation, and the last deadline started only once they had all been included.
- **Fix.** From block version 5, an executor's list counts as one delegation, so a write covers 64. The ledger does no more work per write than for the form without a list.
- **Rejected.** To revoke the served match too could revert a healthy match.
- **Tests.** `revokes_a_list_in_one_block_on_a_strict_budget_while_one_writer_is_served`; the case `known/one-served-writer-delays-mass-revoke`.
