# The lease TTL: 10, 15 or 25 blocks

## Problem

The TTL is almost all of the time for which a dead executor's records stay locked. It also decides how long a healthy
executor may pause before its matches are reverted for nothing. A pause under 3 s must revert nothing.

## Method

`scenarios/lease-ttl.toml` with `lease_ttl_blocks` changed: 4,000 matches with replay on 8 executors, every byte rewritten. It
pauses the busiest executor 16 times (1.5, 2.0, 2.5 and 2.9 s, four times each), then kills, pauses and partitions the ledger's
leader, then kills three executors in turn. One run per TTL. The three ran at the same time on a 32-core virtual machine that
other work kept at a load near 58, so they saw the same noise.

| TTL | Pauses that reverted | Elections that reverted | Writable after each kill (s) | Resumed after each kill (s) |
|---|---|---|---|---|
| 10 (4 s) | 1 of 16: a 2.9 s pause, 500 matches | 0 of 3 | 4.4, 3.8, 4.0 | 4.2, 4.4, 4.0 |
| 15 (6 s) | 0 of 16 | 0 of 3 | 5.9, 7.0, 6.1 | 6.8, 6.3, 6.8 |
| 25 (10 s) | 0 of 16 | 0 of 3 | 10.9, 11.5, 9.9 | 10.7, 11.1, 11.3 |

No run had a violation or lost a tick: replay also covered the false revert.

## Decision

15. Recovery takes the TTL plus up to three blocks, so 25 costs over 4 s more on each death, and prevented no revert here.
It also leaves under 4 s of the 15 s promise for an election. With 10, the last renewal can be four blocks old when a pause
begins, and the next one needs a block too, so a pause above about 2 s is a matter of phase. The same arithmetic gives 15 a
margin of about 4 s.

Wrong guess: elections were expected to be what breaks a TTL of 10. None did, because the height stops without a leader.
Sixteen pauses show that false reverts occur at 10; they are too few to give a rate.

## At the peak

`scenarios/storm.toml` has 40,000 matches and a saturated ledger, and loses about 6,700 matches to a kill and as many to a
20 s pause. With TTL 15, on the same machine at a load of 60 to 90, one run each:

| Replay | Writable (s) | Resumed (s) | Ticks reverted | Ticks lost | Direct write p99 (s) |
|---|---|---|---|---|---|
| On | 6.46 | 6.43 | 222,043 | 0 | 0.70 |
| Off | 6.29 | 6.06 | 268,707 | 266,657 | 0.68 |

Without replay, each of the 13,246 reverts lost 20 ticks on average, which is 2 s of play. Lost ticks exclude the sampled matches.
These runs were invalid for their limits in milliseconds: the generator's own p99 delay was above 2 ms. An earlier run, which had
no scheduling priority over the machine's other work, was starved of CPU: its reads took up to 7 s, and writable took 11.0 s.
