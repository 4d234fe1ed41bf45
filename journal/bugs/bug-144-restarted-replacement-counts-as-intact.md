# Bug 144: a replaced voter that restarted while it caught up counted as intact

- **Found by** the independent test of the operator's tools.
- **Symptom.** After a third lost disk, the chain continued without committed blocks and issued delegation 1 again.
- **Cause.** The loss of an empty voter was recorded only in memory.
- **Fix.** It is recorded in the data directory until the voter has recovered.
- **Tests.** `partly_copied_log_has_lost_data_after_a_restart`; the case `deployment/restarted-replacement-counts-as-intact`.
