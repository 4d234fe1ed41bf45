# Bug 562: no standby attached at a round trip of 1.2 s

- **Found by** the independent test of the core, with delayed packets. At 0.9 s, healthy executors failed over.
- **Cause.** TCP can stall for a round trip, but a stream's timeout was at most 1 s, and its lag at most 2 s. The 4 s for the setup did not cover three handshakes either.
- **Fix.** Above a round trip of 0.5 s, the timeout is two round trips, and the lag may be as much longer. The setup gets up to 8 s.
- **Cost.** The failure of so distant a partner pauses its matches for up to 4 s instead of 1 s. A standby of 0.2.0 keeps its own timeout.
- **What remains.** A stall of 2.4 s at a round trip of 1.9 s still causes a failover, because the heartbeat's `handover_height` is then outdated.
- **Tests.** `attaches_and_keeps_a_distant_standby_whose_handshakes_and_stalls_take_round_trips` and `standbys/packet-delay-prevents-standby`.
