# Bug 263: after a manual start as root, a voter no longer started from its unit

- **Found by** the independent test of the operator's tools.
- **Symptom.** A voter that root had started with `--unsafe-poll-answers` created a log segment. Its unit then failed with "Permission denied".
- **Cause.** The guide named no user, and systemd leaves the files of a state directory as they are if the directory has the right owner. The stand-in for systemd always changed them, which hid that.
- **Fix.** `manage install` gives the whole data directory to the node's user before the start, which also covers `--save-backup` as root. The guide starts the process with `runuser`, and the stand-in follows systemd.exec(5). Real systemd was not run.
- **Test.** The case `deployment/manual-start-leaves-root-files`.
