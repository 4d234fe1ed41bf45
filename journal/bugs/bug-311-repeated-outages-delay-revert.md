# Bug 311: repeated outages stretch the 15 s (open)

- **Found by** the simulator, once it counted every election toward a lease's 15 s: 2 of about 500 random runs, each with many outages a few seconds apart.
- **Symptom.** The short intervals of availability between the outages add up to over 15 s while a dead executor's lease is live. Before the [connected clock](../connected-clock.md), the guarantees excused those elections.
- **Cause.** The clock is in memory, so a restart of all voters resets it. A voter that has restarted or missed time also judges no lease for 2 s. The lease then expires only by height, and each interval yields few blocks.
- **Possible fix.** Record the clock and the stale contacts in each block.
- **The simulator** counts every election only since the last outage. Across outages it keeps its earlier bound, in which each election after the first adds its duration.
- **Test.** `leases/repeated-outages-delay-revert`.
