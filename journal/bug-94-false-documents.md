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

**Open.**

| Against the documents | Case |
|---|---|
| `stale_delegation` from `revoke` and `extend` names no successor. | `studio/stale-delegation-names-no-successor` |
| `put KEY` without a value exits with 1, not 2. | `studio/put-without-value-has-wrong-exit-status` |
| HTTP omits the program fields of a delegation without one, instead of giving `null`. | `studio/http-omits-program-fields` |
