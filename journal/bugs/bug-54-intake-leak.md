# Bug 54: a failover leaked the old primary's intake

- **Found by** the independent test of executors.
- **Symptom.** After a pause during a burst of new matches, an idle executor got no match, and `resume` failed with `overloaded` once it was the last.
- **Cause.** The executor dropped the grants of a group that had already left. The ledger had counted their bytes, and the executor's intake limit never did.
- **Fix.** A skipped grant counts as granted and loaded. This costs nothing.
- **Tests.** `raises_its_intake_limit_for_a_grant_whose_group_has_left`; the case `standbys/intake-leaks-after-failover`.
