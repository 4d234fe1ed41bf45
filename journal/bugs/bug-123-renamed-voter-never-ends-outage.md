# Bug 123: the documented replacement of a voter under another name hangs during an outage

- **Found by** the independent test of the operator's tools, on `310bec8`.
- **Symptom.** After a power loss one machine does not return. The guide's loop first waits for executor-a, which needs the ledger, and no old voter has learned the new name. The ledger stays down.
- **Cause.** The loop waited after each node. A voter sends only on connections that it opens, so the new one gets no answers until all four know its name.
- **Fix.** If a read fails, the procedure installs all voters before it waits for any node. A needless run of that step restarts them together, which reverts nothing.
- **Rejected.** Answering on an incoming connection. The procedure must update every configuration anyway.
- **Tests.** `cli/tests/operations/voter_rename.rs`, which runs the guide's commands against a model of the outage, and the case `deployment/renamed-voter-never-ends-outage`, which runs them on real nodes.
