# Bug 151: one corrupt copy of the last principals made `restore` fail

- **Found by** the independent review of the fixes.
- **Symptom.** It exited with a parse error although four copies were intact.
- **Cause.** The fix of bug 102 returned the error of any copy.
- **Fix.** `restore` names such a copy and continues.
- **Not covered.** The file has no checksum, so a changed digit of its height could make an older copy the latest.
- **Tests.** The case `backups/corrupt-last-principals-blocks-restore`.
