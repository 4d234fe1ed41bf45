# Bug 172: one served writer delayed a mass revoke on a strict budget

- **Found by** a review of the automatic revoke, by reading.
- **Symptom.** With one delegation per write and 100 writes a second, 800 matches whose writers were cut off stayed locked for 21.5 s. Without one other match that the same owner still reached, they ended after 9.8 s.
- **Cause.** The executor can revoke all delegations of an owner for one write, but only if it serves none. Otherwise it sent lists, which cost a write per delegation, and the last deadline started only once they had all been included.
- **Attempt, undone.** Charging an executor's list as one delegation gave 9.9 s. But that changes the budget's formula, which is a fixed rule of the design, and `bench`'s audit had to follow.
- **Rejected.** To revoke the served match too could revert a healthy match.
- **Fix.** The new body `RevokeRange` names two bounds and the delegations between them to keep, and is charged for those numbers by the unchanged formula. The executor uses it on a budget with slow lists wherever it costs less than a list, and it revokes exactly the same delegations. It keeps every grant that is still loading, and the ledger omits what started or was promoted after the block that the request names. The last pings of several connections differ by up to 1.5 s, so the executor waits up to 2 s while many more revokes are about to be due. The case takes 10.0 s.
- **Cost.** Up to 2 s more for a mass revoke on such a budget, if the owner is still served. A range scans the owner's index entries on that lease.
- **Limit.** If served and silent delegations are both numerous and their numbers alternate, every form costs a write per delegation of the smaller set, and the budget itself may be too small for 15 s.
- **Tests.** `range_revoke_omits_kept_later_and_outside_delegations`, `revokes_many_silent_delegations_for_few_writes_and_keeps_the_served_one`, `range_revoke_keeps_a_delegation_whose_grant_is_still_loading`, and the case `revokes/one-served-writer-delays-mass-revoke`.
