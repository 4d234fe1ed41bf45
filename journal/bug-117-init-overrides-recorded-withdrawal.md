# Bug 117: a grant that `init` only printed overrides a recorded withdrawal, so a restore revives a stolen key

- **Found by** the independent test of the operator's tools, on `310bec8`, to which line numbers refer.
- **Symptom.** Backup; withdraw game's key; rename the application in hosts.toml, `init`, undo that, `init`; run none of the printed commands. The live chain still refuses the key. After a restore it writes, and `restore` says nothing about it.
- **Cause.** deployment/src/principals.rs:104 logs the host list's difference, with the key in the file, as if it had run; principal_log.rs `apply_edits` lets that unconfirmed grant undo the withdrawal.
- **Open.** Fix idea, untried: only a grant with a height undoes a withdrawal that a command recorded.
- **Test.** The case `operator/init-overrides-recorded-withdrawal`.
