# Bug 434: a sudden packet delay of 1.6 s cost the lease

- **Found by** the independent test of recovery. Matches reverted 5 s after the delay began.
- **Cause.** After its retransmission timeout, TCP sends nothing new for a round trip. The first renewal arrived after three delays, and the executor replaced its stalled connections.
- **Fix and cost.** [Renewals as datagrams](../datagram-renewals.md). Without UDP, the bug remains.
- **Tests.** `keeps_every_lease_while_tcp_stalls_after_a_sudden_delay`, with the simulator's new `delays_packets`, and `leases/sudden-packet-delay-costs-lease`. The `datagram_renewals` tests of the engine and the node, and `leases/blocked-tcp-delays-revert`, cover P2, P4 and the limits.
