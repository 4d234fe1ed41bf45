# Bug 76: a failing `init` deleted files, and an interrupted one blocked the next

- **Found by** the test of the leads.
- **Symptom.** Without the stored import, `init` deleted a node's copy of it and then failed. A kill in the third step of a rotation left an authority without its key.
- **Cause.** The check came after the deletion. The old authority was deleted file by file under its own name.
- **Fix.** The check precedes every write. The authority is renamed first, and the next run deletes the rest.
- **Tests.** The cases `deployment/init-deletes-copy-of-first-state` and `access/interrupted-rotation-blocks-init`.
