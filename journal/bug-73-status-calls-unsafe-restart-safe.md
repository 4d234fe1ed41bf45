# Bug 73: `status` called unsafe restarts safe

- **Found by** the independent test of the operator's tools.
- **Symptom.** It counted voters whose disks hung, and the capacity of a dead executor. It failed after a replica was removed, and gave `unavailable` for another chain and before its timeout.
- **Cause.** It compared only heights, ignored the ledger's rule for late renewals, and used a node's index in the deployment as its index in the profile.
- **Fix.** It uses `LATE_RENEWAL_BLOCKS` and the profile's index, keeps a refusal's code, and waits for the whole timeout.
- **Open.** A follower whose disk hangs still counts as current. Only the leader knows (`PeerStatus::is_current`), and `NodeStatus` does not carry that. The case is `operator/status-safe-with-stalled-disks`.
- **Tests.** The cases `operator/status-safe-with-dead-executor`, `status-fails-after-removing-replica` and `status-error-codes`.
