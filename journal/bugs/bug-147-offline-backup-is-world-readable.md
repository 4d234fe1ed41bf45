# Bug 147: the guide's copy of an offline backup was readable by every user

- **Found by** the independent test of the operator's tools.
- **Symptom.** Another user of the administrator's machine read a private record in `last.backup`.
- **Cause.** The shell created the file with the usual umask.
- **Fix.** The command sets `umask 077`.
- **Tests.** The case `backups/documented-offline-backup-is-world-readable`, which runs the guide's commands.
