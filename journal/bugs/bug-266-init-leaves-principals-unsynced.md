# Bug 266: `init` did not sync `principals.toml`

- **Found by** the independent test of the operator's tools, as a lead.
- **Symptom.** A trace shows the rename without a sync, so a power loss could leave the file empty. `init` and `restore` both load it. No power loss was run.
- **Cause.** It was written like the files that can be generated again.
- **Fix.** The file and its directory are synced.
- **Test.** The case `deployment/init-leaves-principals-unsynced`.
