# Bug 46: a leader that could not replicate or sync kept leading

- **Found by** the independent tests of consensus and of client histories.
- **Symptom.** The leader's path dropped full-size packets. Heartbeats arrived, blocks did not, and four connected voters never elected another. With its disk stalled, the others committed, but no restarted voter got its barrier.
- **Cause.** The quorum check counts heartbeat responses, which need neither the bulk connection nor a sync.
- **Fix.** `consensus/src/stall.rs`. A leader steps down after 3 s with uncommitted entries on which no quorum works, and abstains for 3 s. A voter works if it has the whole log, has just acknowledged more of it, or reports
  that it is receiving or syncing. A leader hands over if the others have committed for 3 s without a sync of its own.
- **Rejected.** A limit on the age of the oldest uncommitted entry, doubled after each failed term. A block of 3 MB takes 20 s to reach four voters at 5 Mbit/s. Its successor's empty entry would commit and reset the limit, so that block never would.
- **Cost.** If three disks stall for 8 s, the term ends, default reads fail, and their return costs an election. A leader whose link is merely slow keeps leading.
- **Tests.** `leader_whose_entries_reach_nobody_is_replaced`, `leader_whose_disk_stalls_hands_over_so_that_restarted_voters_rejoin`, `stalled_leader_is_elected_again_if_no_other_voter_can_be`, and the three cases of this bug.
