# Bug 122: under overload, a checkpoint that grows by a write per block starves

- **Found by** the independent test of executors and checkpoints, on `310bec8`, to which line numbers refer.
- **Symptom.** No fault. Small matches on executor 2 need twice the budget (`writes_per_s` 600). A match on executor 1 rewrites 12 kB a second of its 480 kB. Its commit lag is 40.5 s, against 3.8 s for the others: it commits only once every byte has changed. Its credit is wasted in each block meanwhile, which raises the others' lag from 2.3 s to 3.8 s.
- **Cause.** Demand is the size at the last attempt (`set_cost`, `executor/src/engine/checkpoints/checkpointer.rs:384`; `min_write_count`, `state/schedule.rs:387`). The credit covers exactly that, the checkpoint has grown by then, and it is dropped (`checkpointer.rs:388`), in every block.
- **Fix.** After a checkpoint has exceeded its credit, its estimate gains twice its growth since the previous attempt.
- **Cost.** The unused part of that margin is lost to other executors, once per checkpoint.
- **Tests.** `commits_a_growing_checkpoint_with_the_credit_that_it_asks_for`; the case `checkpoints/growing-checkpoint-starves`.
