# Bug 104: the independent check excuses too much

**Found by** a review of the checks.

**Cause.** One revoke excused every revert of its name, also that of a later delegation, and every missing reassignment after it.
After a join's `outcome_unknown` the check accepted both balances, because it had no other evidence.

**Fix.** The history has the result of each revoke, with the last delegation that its handle knew. A revoke excuses only a delegation up to that one which had not ended before the call.
The handles of markets and escrows subscribe, and the history has their last keys. A join with an unknown outcome must be charged exactly if its key is among them.
Both balances remain possible only if that handle also reported missed updates, because the ledger does not retain a finished match's keys.

**Tests.** In `tests/independent/test/checks.test.js`: "a revoke excuses only the revert of a delegation that it can name", and the mutations with `outcome_unknown`. `checks/independent-check-excuses-reverts`.
