# Bug 194: the documented response to a dispute could end the chain

- **Found by** the independent test of the operator's tools, with injected memory errors on three voters.
- **Symptom.** Restarting one voter after the other, as the guide said, quarantined three logs, and the ledger stayed down. Copying an intact snapshot first worked.
- **Cause.** Since the fix of bug 145, a start sets a snapshot with a wrong state hash aside together with its log. `--save-backup`, the only way to check a stopped node, did the same.
- **Fix.** `--save-backup` fails on a snapshot that does not load, and leaves the files. The guide has the operator stop the voters, check each, and replace the wrong snapshots before any start.
- **Not covered.** A copied snapshot that is older than the start of the receiver's log is unusable there. If fewer than three voters then pass, the chain needs a restore from an intact one, which loses no committed block that this voter has.
- **Test.** The case `storage/dispute-procedure-quarantines-three-voters`.
