# Bug 75: `manage install` was neither atomic nor synced

- **Found by** the independent test of the operator's tools.
- **Symptom.** A broken connection left a truncated binary, and a power loss empty files. A host that was off kept the later ones from being installed.
- **Cause.** The script wrote in place, took the end of its input for the end of the file, and exited at the first error.
- **Fix.** The binary's checksum and the number of files are checked in a staging place, synced, and renamed. `install` continues after a failed host, and then exits with 1.
- **Not covered.** Each file is renamed by itself, so a power loss between two renames can leave a key with the previous certificate. Another `install` repairs that.
- **Tests.** The cases `deployment/power-loss-after-install-empties-files`, `deployment/interrupted-install-truncates-binary` and `backups/restore-stops-at-executor-host-that-is-off`.
