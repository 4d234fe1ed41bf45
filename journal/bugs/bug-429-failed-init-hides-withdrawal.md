# Bug 429: after a failed `init`, its repetition printed no withdrawal

- **Found by** the independent test of the leads.
- **Cause.** `init` and `restore` recorded the host list's principals before their other work, so the next run found no difference.
- **Fix.** `PrincipalChanges` is computed without writing. `init` records it after printing it, and `restore` after the new genesis has it.
- **Test.** `access/failed-init-hides-withdrawal`, and `access/failed-output-hides-withdrawal` for output that cannot be written.
