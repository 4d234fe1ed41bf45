# Bug 73: `status` called unsafe restarts safe

- **Found by** the independent test of the operator's tools.
- **Symptom.** It counted voters whose disks hung, and the capacity of a dead executor. It failed after a replica was removed, and gave `unavailable` for another chain and before its timeout.
- **Cause.** It compared only heights, ignored the ledger's rule for late renewals, and used a node's index in the deployment as its index in the profile.
- **Fix.** It uses `LATE_RENEWAL_BLOCKS` and the profile's index, keeps a refusal's code, and waits for the whole timeout.
- **Hanging disks.** A follower publishes what three others have synced, so its height says nothing of its disk. `NodeStatus::lagging_voters` now has the voters that the leader does not count as current, and the node itself if its own syncs lag or have stalled for 5 s. `status` counts none of them.
- **Tests.** `voters_whose_disks_stall_are_reported_as_lagging`, `leaders_status_lists_a_stopped_voter_as_lagging`, the unit tests of `cli/src/client/status.rs`, and the cases `monitoring/status-safe-with-stalled-disks`, `monitoring/status-safe-with-dead-executor`, `status-fails-after-removing-replica` and `status-error-codes`.
