# Bug 318: a failover during a replacement stops the match

**Cause.** Every match that started with a pending upgrade ran nothing before it, since the previous program may have failed. If the host could not compile the new program, the match moved, and became resumable once no executor was left.

**Fix.** A promoted match runs the previous program while the new one compiles. If that is compiled already, the migration still runs first. A host's failure to compile the new program is an `upgrade_error` for every match, which then continues on the previous program. The log alone still decides whether a migration has run.

**Not chosen.** Waiting only after `program_failed` or `resume --program` needs a new field in the grant, which does not say why the predecessor ended. Without it:

- A match that moves without a standby still pauses until the compilation has ended.
- After `resume --program`, a host's failure is reported instead of tried on another executor. If the previous program fails again, the match is resumable again.
- After `resume --program`, a standby that is promoted before it has compiled the new program runs the previous one meanwhile. It is attached that early only after 20 s.

**Tests.** `promoted_standby_runs_the_previous_program_until_the_new_one_has_compiled`, `successor_keeps_the_previous_program_if_its_host_cannot_compile_the_new_one`, and `programs/failover-stops-match-during-replacement`.
