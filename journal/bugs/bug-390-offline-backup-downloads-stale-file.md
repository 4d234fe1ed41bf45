# Bug 390: the second use of "Corrupt files" restored the first incident's backup

- **Found by** the independent test of the leads.
- **Cause.** The guide saved the backup under a fixed name and never deleted it. The second save failed, and the next command downloaded the old file.
- **Fix.** One command saves into a new directory, downloads and deletes it, so a failure leaves an empty file. `restore` also warns if the backup precedes an earlier restore.
- **Test.** `backups/second-offline-backup-downloads-first`.
