# Bug 264: no alert fired in an outage in which voters kept restarting

- **Found by** the independent test of the operator's tools.
- **Symptom.** On full disks each voter exited at its next write, restarted and replayed its log. No block committed, and no alert fired.
- **Cause.** `LeaseholdLedgerStalled` took any change of a height for progress. Each successful scrape reset `LeaseholdVoterMissing` and `LeaseholdNodeDown`.
- **Fix.** The ledger is also stalled if no height exceeds the greatest of the last hour, unless a recovered node has advanced for 20 s, as on a new chain with lower heights.
  A voter that knows no leader counts as missing, and a node that was lost four times in 3 minutes as down.
- **Not covered.** `LeaseholdNodeDown` stays silent for a node whose restarts fall between the scrapes. The other two rules do not depend on that.
- **Upgrade.** `leasehold init` writes the new rules. Reload Prometheus afterwards.
- **Test.** The case `monitoring/alerts-silent-while-voters-restart`, and `alerts_test.yml` with a restart loop, single restarts and a new chain.
