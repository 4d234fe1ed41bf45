# Bug 195: `manage stop` ended at a host that was off

- **Found by** the independent test of the operator's tools.
- **Symptom.** The nodes after that host kept running. An upgrade's `install` could then replace the voters under a running executor, which can no longer hand its delegations back.
- **Cause.** The script ended at the first failed `ssh`.
- **Fix.** It continues, and exits with 1. If an executor that it could not stop still answers HTTP, it stops no ledger node.
- **Rejected.** Installing executors first: during an outage their drains would wait for the voters that the same command is about to start.
- **Test.** The case `deployment/stop-ends-at-host-that-is-off`.
