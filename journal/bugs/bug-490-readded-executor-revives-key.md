# Bug 490: a new host with a removed one's name gave the old machine's key `execute` again

- **Found by** the independent test of the operator's tools.
- **Cause.** For a removed host, `init` printed only the withdrawal of the permission. The key stayed with the principal.
- **Fix.** It also prints the withdrawal of the key, which the node's directory still has at that time. The same holds for an application. One that is added again while `profiles/NAME` still exists gets that key, as `init` never replaces one.
- **Tests.** `access/readded-executor-revives-old-key` and `access/readded-application-revives-old-key`.
