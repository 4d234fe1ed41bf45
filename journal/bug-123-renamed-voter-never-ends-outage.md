# Bug 123: the documented replacement of a voter under another name hangs during an outage

- **Found by** the independent test of the operator's tools, on `310bec8`, to which line numbers refer.
- **Symptom.** After a power loss one machine does not return. The guide's loop first waits for executor-a, which needs the ledger, and no old voter has learned the new name. The ledger stays down (observed for 55 s; by reading the loop breaks after 10 minutes).
- **Cause.** The loop in docs/operations.md, "Replace a ledger machine under another name", waits after each node. A voter sends only on connections that it opens (replication/src/transport.rs:3), so the new one gets no answers.
- **Open.** Fix idea, untried: without a leader, install all voters first and wait afterwards. The script runs that section's first sh block, so a fix there makes it pass.
- **Test.** The case `operator/renamed-voter-never-ends-outage`.
