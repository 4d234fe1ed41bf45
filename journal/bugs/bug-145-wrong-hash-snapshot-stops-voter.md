# Bug 145: a snapshot with valid checksums and a wrong state hash stopped its voter

- **Found by** the independent test of the operator's tools, with an injected memory error.
- **Symptom.** The voter exited at every start, and so did a replacement that fetched the snapshot.
- **Cause.** Only a wrong checksum caused a quarantine.
- **Fix.** That of bug 57: every unusable snapshot is set aside and fetched again.
- **Not covered.** Until it restarts, a node with a memory error in an unmodified record serves that record.
- **Tests.** The case `storage/memory-error-in-snapshot-stops-voter`.
