# Bug 107: a lost ack leaves a program's match unchecked

**Found by** a review of the checks. After one lost ack, `bench` counted every later result of that match as undetermined, and called the run valid.
Six scenarios also had no `max_writable_s`.

**Cause.** A program's state depends on the sequence of each input among its ticks, and only the ack names that sequence.

**Fix.** An input without an ack lies after the last sequence that was acknowledged before its submission, before its writer's next input, and in the checkpoint that committed it.
The checker computes the state for every order within those bounds. A result must equal one of them, and rules out the others.
Beyond 64 states it takes the values of a read of the whole match as the new base, and the generator sends one when such an input commits.
Only that read and the results since the lost ack stay undetermined. A match whose state is still unknown at the end makes the run invalid.

**What failed.** The search alone, with 4,096 states: a pause of 2 s lost 11 acks of one match, and the checker never caught up with the run.

The six scenarios have `max_writable_s = 15`. Matches with a standby are not sampled for `writable_s`, so in the five `failover-*` scenarios `max_reverts = 0` remains the effective limit.

**Tests.** `checks_a_program_after_lost_acks` and the four tests after it in `crates/checker`, and `checks/failover-scenarios-lack-recovery-limit`.
