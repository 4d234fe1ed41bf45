# Bug 484: a drain moved a protected match after a stall of its other executor

- **Found by** CI: `upgrades_goes_back_and_finalizes_under_load` failed once while the host withheld 30% of the processor.
- **Cause.** A stall of 250 ms separates a group's executors. A draining executor that was left without a standby, as the primary or by its promotion, sought no other, and moved the group's matches. A move pauses them and changes their numbers.
- **Fix.** It attaches a new standby and switches. It moves them only if there is no candidate, or if one fails. The upgrade test is unchanged.
- **Cost.** Such a drain takes about a block longer, or one attempt's timeout if the candidate is dead.
- **Tests.** `drains_by_a_switch_although_either_executor_stalls_at_the_start`, and `moves_a_match_without_a_standby_after_one_failed_attempt_to_attach_one` for the bound.
