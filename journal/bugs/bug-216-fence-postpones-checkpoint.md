# Bug 216: a fence before a switch restarted the checkpoint interval

- **Found by** the independent test of recorded histories. The fix of bug 86 had missed it.
- **Symptom.** A handle took over a slot, and the primary was then drained. A transaction with an interval of 30 s committed after 52 s.
- **Cause.** A new primary assumes that no inherited transaction is older than the last checkpoint. One with only a fence commits no transaction.
- **Fix.** Such a checkpoint leaves a slot whose rank is ahead of its committed epochs. A new primary that finds one in its base commits the inherited transactions at once.
- **Cost.** One early checkpoint. Its reported commit lag counts from the fence.
- **Tests.** `continues_the_checkpoint_interval_across_a_fence_and_a_switch`; the case `standbys/fence-and-switch-postpone-checkpoint`.
