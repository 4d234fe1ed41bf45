# Bug 269: a restarted voter counted old reverts again

- **Found by** the independent test of the operator's tools, as a lead that a later review confirmed.
- **Symptom.** After a restart of a voter, `LeaseholdDelegationsReverted` fired although nothing had reverted.
- **Cause.** The counters included replayed blocks. One went from 3 to 1, which Prometheus reads as a reset and a new revert.
- **Fix.** A node counts only the blocks that were sealed after its start.
- **Cost.** A node whose clock is ahead of the leader's omits the blocks of that difference after its start. The alert uses the highest count of all nodes.
- **Test.** The case `monitoring/restart-counts-reverts-again`.
