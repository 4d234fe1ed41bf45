# Bug 246: a voter needs more than twice a small `max_state_bytes`

- **Found by** a comparison of `docs/quotas.md` with the promises of `310bec8`, which name no minimum. **Open.**
- **Symptom.** At a limit of 64 MiB, steady writes to 2 MB of records took 262 to 370 MiB on each voter. A limit of 512 MiB gave the same figures.
- **Cause.** Part of a node's memory follows the write budget and not the limit: it retains 40 blocks of up to 3.2 MB with their states ([bug 47](bug-47-retained-states-memory.md)), and has buffers for its connections.
- **No attempt in code.** Fewer retained blocks would break watches and feeds, and smaller blocks would change the budget. No node can keep the bound for an arbitrarily small limit.
- **Test.** The case `limits/small-state-limit-exceeds-memory`, which is expected to fail.
