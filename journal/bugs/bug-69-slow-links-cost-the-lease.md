# Bug 69: slow links cost the lease

- **Found by** the independent test of executors, and the reading of documented limits.

| Symptom | Cause | Fix |
|---|---|---|
| Another executor's model expired a lease at 128 kbit/s. | The feed carried up to 64 KiB in one block. | The feed announces a large model, and the executor reads it in parts of 1 KiB. A link that would need over 1.5 s publishes none. |
| A slow standby link stopped renewals. | Commits that waited for the standby counted as lost. | They no longer do, since the fix of bug 49. |
| A sudden slowdown and a pause of 2.8 s expired a lease. | A commit filled the link's queue for 3 s. The feed stopped, so no renewal was due. A delayed one had expired, and all links were replaced just before they would have answered. | When the feed stops behind a backlog, the executor renews at once with its last height, through every voter. A renewal is valid for 25 blocks. Two links outlast the backlog, and none times out just after a pause. |

- **A pause behind the queue.** Bytes in a network's queue cannot be overtaken, and no later height arrives meanwhile. A pause that began just before the queue had drained then ended more than a lease after the last known block. After 1.2 s of such a stall, the executor now also sends one renewal that names the block 6 after its last. The ledger refuses a future height, so it counts only if the link has delayed it. It moves no self-fence.
- **Limit.** A queue that alone holds every byte for about 5 s costs the lease. The ledger cannot tell that from a dead executor, so P4 decides.
- **Rejected.** To keep renewing with an extrapolated height would let an executor that receives nothing keep its lease for longer, against P4. The one postdated renewal stays within the 9 blocks by which a renewal could already lead the feed.
- **Cost.** One round trip per KiB of a model, and executors on slow links only inherit models. An executor that dies behind such a queue keeps its records up to 1.2 s longer.
- **Tests.** `receives_a_large_model_in_small_messages`, `renews_beyond_its_last_height_only_if_the_backlog_delays_that_renewal` and its neighbours in `crates/executor/tests/engine/routes.rs`; the cases `leases/model-in-feed-expires-slow-executor`, `standbys/slow-standby-link-stops-renewals` and `leases/slow-link-then-pause-costs-lease`.
