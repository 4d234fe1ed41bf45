# Bug 69: slow links cost the lease

- **Found by** the independent test of executors, and the reading of documented limits.

| Symptom | Cause | Fix |
|---|---|---|
| Another executor's model expired a lease at 128 kbit/s. | The feed carried up to 64 KiB in one block. | The feed announces a large model, and the executor reads it in parts of 1 KiB. A link that would need over 1.5 s publishes none. |
| A slow standby link stopped renewals. | Commits that waited for the standby counted as lost. | They no longer do, since the fix of bug 49. |
| A sudden slowdown and a pause of 2.8 s expired a lease. | A commit filled the link's queue for 3 s. The feed stopped, so no renewal was due. A delayed one had expired, and all links were replaced just before they would have answered. | When the feed stops behind a backlog, the executor renews at once with its last height, through every voter. A renewal is valid for 25 blocks. Two links outlast the backlog, and none times out just after a pause. |

- **Still open.** Bytes that are already in a network's queue cannot be overtaken. If they take so long that a pause ends more than a lease after the last known block, the lease expires.
- **Rejected.** To renew with an extrapolated height would let an executor that receives nothing keep its lease for longer, against P4.
- **Cost.** One round trip per KiB of a model, and executors on slow links only inherit models.
- **Tests.** `receives_a_large_model_in_small_messages`, and the last four of `crates/executor/tests/engine/routes.rs`; the cases `executor/model-in-feed-expires-slow-executor`, `executor/slow-standby-link-stops-renewals` and `known/slow-link-then-pause-costs-lease`.
