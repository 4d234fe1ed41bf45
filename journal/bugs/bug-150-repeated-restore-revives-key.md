# Bug 150: a repeated restore revived a withdrawn key

- **Found by** the independent review of the fixes.
- **Symptom.** With an old copy of `deployment/`, or after a restore that was never installed, the key wrote again.
- **Cause.** `manage kill` copied the last principals only of the chain that `deployment/` names.
- **Fix.** It also copies those of the host's chain. `restore` uses a copy of an unknown chain if that shares a key with the deployment or the backup, and prints which copy it uses.
- **Tests.** The case `backups/repeated-restore-revives-withdrawn-key`.
