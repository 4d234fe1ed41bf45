# Bug 260: `manage kill` hid a failed copy of the last principals

- **Found by** the independent test of the operator's tools.
- **Symptom.** With the disk of `deployment/` full, `manage kill` exited with 0, and the restore revived a key that all five nodes showed as withdrawn.
- **Cause.** `copy_last_principals` took every failure, also a local write error or a lost connection, for a file that the host lacks.
- **Fix.** The host tests whether the file exists. After any other failure, `manage kill` and `manage stop` name the node, continue with the others, and exit with 1. The copies are now synced.
- **Not covered.** An operator who restores despite that error gets the earlier copies only, as for a host that is off.
- **Test.** The case `access/kill-hides-failed-principal-copy`.
