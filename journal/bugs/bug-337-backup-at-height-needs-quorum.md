# Bug 337: a backup as of a past height needed three voters

- **Found by** an independent test of history.
- **Cause.** A node verifies an administrator with a linearizable read, and an archive's blocks could be read in no other way.
- **Fix.** `ledger --save-backup --height` reads the files of a stopped archive, so the file system's permissions apply.
- **Rejected.** Verifying the key on the archive's own state would give private records to a withdrawn key whenever that archive is cut off.
- **Test.** The case `history/backup-at-height-needs-quorum`, which now uses that command, and compares its file with that of `backup --height`.
