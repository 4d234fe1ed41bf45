# Bug 246: a voter needs more than twice a small `max_state_bytes`

- **Found by** a comparison of `docs/reference/quotas.md` with the promises of `310bec8`, which name no minimum.
- **Symptom.** At a limit of 64 MiB, steady writes to 2 MB of records took 262 to 370 MiB on each voter. A limit of 512 MiB gave the same figures.
- **Cause.** Part of a node's memory follows the write budget and not the limit: it retains 40 blocks of up to 3.2 MB with their states ([bug 47](bug-47-retained-states-memory.md)), and has caches, and buffers for its connections.
  One limit served both as a quota, which may be small, and as the size of a node, which may not.
- **Fix.** [The two are separate limits now](../memory-and-disk-limits.md). The one that sizes a node refuses a value below 1 GiB or 320 full blocks. `max_state_bytes` may still be small, and no longer states a node's memory.
- **Rejected.** Slowing the clients' transactions to a 176th of 64 MiB per block might have passed the first case. But commits alone fill 40 blocks with twice that limit, and throttling them would change the budget.
- **Test.** `refuses_a_limit_on_the_chains_memory_that_no_node_can_keep`, and the case `limits/small-state-limit-exceeds-memory`, which measures at the least accepted limit.
