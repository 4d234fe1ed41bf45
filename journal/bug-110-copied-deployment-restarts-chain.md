# Bug 110: voters installed from an early copy of deployment/ silently lose committed writes, or begin the chain again

- **Found by** the independent test of the operator's tools, on `310bec8`, to which line numbers refer.
- **Symptom.** The copy is made right after `init`, so it lacks started/CHAIN_ID. Three replaced voters that `manage install` sets up from it count as intact. With two lagging voters the chain continues under its ID without a committed write, and repeats heights. With `--all` (five replaced) it begins again at height 0.
- **Cause.** Only `manage wait` creates the marker (deployment/src/manage.sh:38); generator.rs:69 recreates an empty started/ silently. consensus/src/recovery.rs:54-62 counts an empty voter without a marker as intact even when a peer's answer shows entries.
- **Open.** Fix idea, untried: an empty voter counts as lost once any answer shows a committed entry or a marker. For `--all`: make the first start explicit (a one-time marker that install consumes), or at least tell the operator when to copy.
- **Test.** The case `operator/copied-deployment-restarts-chain`.
