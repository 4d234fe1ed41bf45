# Bug 318: a failover during a replacement stops the match

**Cause.** Every match that started with a pending upgrade ran nothing before it, since the previous program may have failed. If the host could not compile the new program, the match moved, and became resumable once no executor was left.

**Fix.** A promoted match runs the previous program while the new one compiles. If that is compiled already, the migration still runs first. A host's failure to compile the new program is an `upgrade_error` for every match, which then continues on the previous program. The log alone still decides whether a migration has run.

**Second fix.** A match that moved without a standby still paused, because a grant did not say why its predecessor had ended. `ProgramUpgrade::stops_previous` now does: every successor sets it, except that of a move.
A standby that is promoted after `resume --program` therefore waits too. After such a resume, a host's failure is still reported instead of tried on another executor.

**Tests.** `moved_match_runs_the_previous_program_until_the_new_one_has_compiled`, `promoted_standby_runs_the_previous_program_until_the_new_one_has_compiled`, `successor_keeps_the_previous_program_if_its_host_cannot_compile_the_new_one`, and `programs/failover-stops-match-during-replacement`.
