# Bug 232: an executor's revoke of all of an owner's delegations included those promoted meanwhile

- **Found by** reading, during the fix of bug 172. A state-machine test confirmed it; it was not shown on processes.
- **Symptom.** On a strict budget, an executor that serves no writer of an owner revokes all of that owner's delegations on its lease with one write. If a group was promoted to it before that write's inclusion, the group's healthy matches were revoked too.
- **Cause.** The ledger omitted the delegations whose `start_height` was above the request's `height`, but a promotion keeps `start_height`.
- **Fix.** From block version 5 on, it also compares `promotion_height`, which the row already had.
- **Cost.** None.
- **Test.** `executors_revoke_omits_an_unnamed_delegation_that_was_promoted_after_its_height`.
