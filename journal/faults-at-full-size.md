# The fault scenarios at full size, with recovery

One run each of `7a0dbdd7`, with 40,000 matches on one 32-core machine. All six are valid, and have no violation. That commit lacks the fixes of bugs 312 to 319.

| Scenario | Measured, with the limit in parentheses |
|---|---|
| `executor-outage` | 40,047 reverts, all recovered; no lost tick (300); resumed after 16.6 s (25) |
| `client-outage` | No revert and no lost tick; resumed after 11.8 s (15); 99.8% of the ticks (88) |
| `zone` | No revert (30) and no lost tick (300); 99.4% protected (90); lag 3.36 s (7) |
| `failover` | No revert; pause 0.68 s (1); ack 4.96 ms (5); lag 3.69 s (4.2) |
| `storm` | Writable after 6.23 s (7); resumed after 6.55 s (8); no healthy revert |
| `peak-hot` | Lag 3.28 s (4.2); ack 1.46 ms (5); read 7.07 ms (15) |

The host withheld processor time in `executor-outage`, `zone` and `failover`. In the two outages the generator was 1.6 and 3.2 s late at p99, for an unknown reason,
so their latencies mean nothing. Neither scenario limits one in milliseconds, so `bench` does not call that invalid.
