# Bug 78: `backup` failed if one replica was cut off

- **Found by** the independent test of the operator's tools.
- **Symptom.** The command chose the replica, which answered but could not confirm that it was current.
- **Cause.** It tried one node.
- **Fix.** It prefers nodes that know a leader, and tries the next after any failure but `unauthorized`.
- **Tests.** The case `backups/backup-fails-with-disconnected-replica`.
