# Bug 149: removing an empty `quarantine/` hid a loss

- **Found by** the independent review of the fixes.
- **Symptom.** Three voters had lost the synced end of their logs. Without their empty `quarantine/` directories, the chain continued and a read gave an older value.
- **Cause.** `recovery-pending` counted only with an empty log, and the fix of bug 111 added losses that leave entries.
- **Fix.** After such a loss the file has a line of text, and then counts until the node has recovered. Counting every such file failed: an operator may move the quarantine's files back beside a repaired snapshot.
- **Tests.** The case `storage/removed-empty-quarantine-hides-loss`.
