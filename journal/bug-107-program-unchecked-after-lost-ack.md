# Bug 107: a lost ack leaves a program's match unchecked

**Found by** a review of the checks. After one lost ack, `bench` counted every later result of that match as undetermined, and called the run valid.
Six scenarios also had no `max_writable_s`.

**Cause.** A program's state depends on the sequence of each input among its ticks, and only the ack names that sequence.

**Fix.** An input without an ack lies after the last sequence that was acknowledged before its submission, before its writer's next input, and in the checkpoint that committed it.
The checker computes the state for every order within those bounds. A result must equal one of them, and rules out the others.
Beyond 4,096 states, or if a match's initial state is unknown, its results are unjudged, which makes the run invalid.

The six scenarios have `max_writable_s = 15`. Matches with a standby are not sampled for `writable_s`, so in the five `failover-*` scenarios `max_reverts = 0` remains the effective limit.

**Tests.** `checks_a_program_after_lost_acks` and the three tests after it in `crates/checker`, and `checks/failover-scenarios-lack-recovery-limit`.
