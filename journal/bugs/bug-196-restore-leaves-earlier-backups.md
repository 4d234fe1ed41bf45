# Bug 196: each restore left its backup on the ledger hosts

- **Found by** the independent test of the operator's tools.
- **Symptom.** `/etc/leasehold/NAME/` kept the `backup-*.bin` of every restore, with its private records.
- **Cause.** `manage install` only added and replaced files.
- **Fix.** Once the new genesis file is synced, it deletes each stored backup and import that this file does not name.
- **Test.** The case `backups/restore-leaves-earlier-backups`.
