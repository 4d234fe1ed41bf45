# Bug 110: voters installed from an early copy of deployment/ silently lose committed writes, or begin the chain again

- **Found by** the independent test of the operator's tools, on `310bec8`, to which line numbers refer.
- **Symptom.** The copy is made right after `init`, so it lacks started/CHAIN_ID. Three replaced voters that `manage install` sets up from it count as intact. With two lagging voters the chain continues under its ID without a committed write, and repeats heights. With `--all` (five replaced) it begins again at height 0.
- **Cause.** Only `manage wait` creates the marker (deployment/src/manage.sh:38); generator.rs:69 recreates an empty started/ silently. consensus/src/recovery.rs:54-62 counts an empty voter without a marker as intact even when a peer's answer shows entries.
- **Fix.** Since the fix of bug 4, an empty voter counts as lost once any voter knows that the chain has started. With five new voters none knows, so `manage install` first asks every host for the marker or an executor's lease record. If all hosts are new and the copy precedes the first start, everything that the tools can read equals a first installation, so no fix exists. A one-time marker would be in the copy too, and one bound to the directory's inode would refuse a deployment that was only moved.
- **Test.** The case `backups/copied-deployment-restarts-chain`. `backups/copied-deployment-replaces-all-voters` has five new voters.
