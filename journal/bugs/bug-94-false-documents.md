# Bug 94: documents that are false or contradict each other

**Found by** a comparison of all documents, and the independent test of a studio's backend.

| Subject | Resolution |
|---|---|
| Errors that leave the effect open | Rust's four variants all have the code `outcome_unknown`. Its page says so. |
| The class of joins | Their own, as `scheduling.md` said |
| The failover pause | The TypeScript page refers to the table of `standby.md`. |
| A slow standby | Writers are slowed to keep it, and it is detached only if it is 2 s behind nevertheless. |
| Stopping during an outage | No timeout, in the code too ([bug 100](bug-100-stop-during-outage.md)) |
| Repeating an ended name | The ledger returns the delegation, and a call that opens a handle fails. `name_used` follows any write. |
| Credits | A program's finish may have them. |
| Failures and the budget | A failure that changed the state first is in its block. |
| Creating value | A token needs a rule for it. |
| C# | It never had `update`, `listLeases` or attaching by number. |
| A listing | It also has absent records with a held credit, which keeps the total that `payments.md` promises. |
| The order of a program's keys | The SDK appends to `delegate`'s keys those that its fees name under an owned prefix. |
| `join` of a resumable delegation | It has the timeout of every open, as the table of errors said. |
| `EndedError` from `delegate` | The delegation may be resumable. |

In these, the code changed:

| Against the documents | Fix | Case |
|---|---|---|
| `stale_delegation` from `revoke` and `extend` named no successor. | Every command looks up the delegation of that error. | `handles/stale-delegation-names-no-successor` |
| `put KEY` without a value exited with 1. | Each syntax error that a command finds after the parser exits with 2. | `sdks/put-without-value-has-wrong-exit-status` |
| HTTP omitted the program fields of a delegation without one. | They are `null`, and `private_prefixes` is a list. The omission of `private` and the `held_` fields was documented, and stays. So does that of an outcome's `message`, since outcomes must equal those that a release printed. | `sdks/http-omits-program-fields` |
