# Bug 188: an executor's own bursts blocked its slow link to the ledger

**Found by** the simulator: the first with only pauses, slow links and cuts from the leader as faults, the second by its check of revoked delegations.

| Symptom at 64 kbit/s | Cause | Fix |
|---|---|---|
| The lease expired after a pause of 2.9 s. | The executor suspected its standby after the pause, and every block reset the interval of the echo that [proves its health](bug-68-faulty-executor-removes-partner.md). The blocks that had queued put 29 kB of echoes ahead of the renewal. | Only a new route or a new suspicion resets that interval. |
| Revoked delegations with few uncommitted bytes reverted. | The feed stalled behind 32 kB of grants, and changed its source after 0.8 s. The window shrank only after that time plus a round trip, so each new source got the same request, and no credit arrived in time. | A backlog of 0.8 s shrinks the window on a change of the source. |

- **Cost.** A lost echo is repeated after 500 ms instead of at most 400 ms. On a distant link, a change of the source during a transfer more often starts from the smallest window.
- **Tests.** `sends_no_echo_for_blocks_that_arrive_together`, `shrinks_after_a_backlog_that_stalled_the_feed_whatever_the_round_trip`.
