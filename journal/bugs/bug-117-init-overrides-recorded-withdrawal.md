# Bug 117: a grant that `init` only printed overrides a recorded withdrawal, so a restore revives a stolen key

- **Found by** the independent test of the operator's tools, on `310bec8`, to which line numbers refer.
- **Symptom.** Backup; withdraw game's key; rename the application in hosts.toml, `init`, undo that, `init`; run none of the printed commands. The live chain still refuses the key. After a restore it writes, and `restore` says nothing about it.
- **Cause.** deployment/src/principals.rs:104 logs the host list's difference, with the key in the file, as if it had run; principal_log.rs `apply_edits` lets that unconfirmed grant undo the withdrawal.
- **Fix.** Version 3 of the log marks the edits of `init` as planned. A right that a command withdrew stays out until the ledger confirms a grant. Older logs cannot tell the two kinds of withdrawal apart, so theirs all count as commands; `restore` prints what it leaves out.
- **Test.** The case `access/init-overrides-recorded-withdrawal`. Also `restores_nothing_that_was_withdrawn_after_the_backup`.
