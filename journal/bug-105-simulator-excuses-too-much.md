# Bug 105: the simulator excuses more than the guarantees do

- **Found by** the review of the checks.
- **Symptom.** Any client's fault excuses an automatic revoke. P6 ignores revokes and `connection_delay`. Two short pauses or one blocked voter link make an executor unhealthy. P4 times only silent leases, and grows with each election.
- **Cause.** The exemptions were added for bugs 62, 65 and 68.
- **Open.** Only those for an idle executor's stop (100) and for a promotion to an exited standby are removed.
- **Tests.** None.
