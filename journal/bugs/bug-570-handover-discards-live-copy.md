# Bug 570: a client's lossy link handed a match to a dead standby

- **Found by** the independent test of the core: `standbys/lossy-client-hands-match-to-dead-standby`.
- **Cause.** A primary gave its writers a fixed 350 ms to answer a probe, which one retransmission exceeds. The handover was then a promotion, in which the healthy primary discards its state. A standby that died after its request was still promoted.
- **Fix.** That handover is a switch, so the old primary keeps the state and can take the group back. A promotion follows only if the switch cannot start, or misses three blocks. A probe also waits three round trips of its most distant writer, measured from `Opened` to the first ping.
- **Rejected.** Letting the old primary recover after any promotion: its successor serves before its first commit. Even for a revoked member it answers opens, whose counts tell a client that the old primary's unacknowledged transactions were not applied.
- **Tests.** `keeps_the_state_if_the_standby_fails_during_a_handover`, `waits_for_a_distant_writer_to_answer_a_probe`. The case now also kills the standby during a switch.
- **Cost.** Distant writers that have lost the primary wait up to 2 s longer.
- **What remains.** A handover for a late revoke, stalled checkpoints or a late renewal is still a promotion, so the standby's death during it rolls the group back: `returns_a_revoked_match_whose_standby_dies_as_it_takes_over_during_an_overload`.
