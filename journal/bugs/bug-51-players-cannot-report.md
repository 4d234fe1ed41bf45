# Bug 51: an unreachable executor kept a match whose only clients were players

- **Found by** the test of the known limits.
- **Symptom.** With the owner's handle closed and the players cut off from the executor, the records stayed locked until the match's end.
- **Cause.** A report was a ledger transaction, and a player has no key to sign one.
- **Fix.** A player's handle sends `Query::UnreachableDelegation` with its token to any node. The node checks that it is a valid writer's token of that name, and the leader passes the number on with its answer to the lease's next demand. The executor decides as after an owner's report. No block or state changes.
- **Cost.** Bug 161. A writer can end a match that has had no writer for 4 s, without a rollback.
- **Remains.** With no client at all, nobody can tell an unreachable executor from one whose clients are absent.
- **Tests.** `passes_only_a_writers_report_of_an_unreachable_executor_on_to_it`; the case `revokes/unreachable-executor-keeps-players-match`.
