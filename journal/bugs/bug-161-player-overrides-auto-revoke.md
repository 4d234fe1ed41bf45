# Bug 161: a player's report overrode the owner's choice

- **Found by** the review of the changed guarantees, by reading.
- **Symptom.** An owner with `auto_revoke` off could not keep its players from starting an automatic revoke.
- **Cause.** The fix of bug 51 accepted any writer's report, and neither the token nor the terms had the owner's choice.
- **Fix.** A writer's token has `Scope::may_report`, which a handle with `auto_revoke` off clears, and so does `leasehold token --no-auto-revoke`. The ledger node checks it, so a player cannot override it. `read_only` alone does not clear it.
- **Rejected.** A term of the delegation would need a new state format, and `auto_revoke` is an option of a handle.
- **Cost.** Tokens have version 4. Those of versions 2 and 3 stay valid, and cannot report, as in the release that issued them.
- **Tests.** `passes_only_a_writers_report_of_an_unreachable_executor_on_to_it`, `accepts_a_token_of_an_earlier_version_without_the_right_to_report` and `issues_tokens_that_may_report_unless_auto_revoke_is_off`; the case `revokes/player-overrides-auto-revoke`.
