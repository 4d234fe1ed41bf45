# Bug 39: a restore installs a world-readable backup

**Found by** the independent test of the operator's tools. Every user of a ledger host could read the private records in the installed backup.

**Cause.** `manage install` gave mode 644 to every file except keys.

**Fix.** A backup gets mode 600 and the node's user, as keys do. The next install also corrects an existing file.

**Tests.** `backups/restore-installs-world-readable-backup`.
