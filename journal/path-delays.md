# A lease under sudden delays

## Problem

The simulator excused a lost lease under delays ([bug 105](bugs/bug-105-simulator-excuses-too-much.md)). A scripted run that delays every message between the executors and the voters showed what that hid.
With records of 2 kB or more, 1.0 s each way reverted healthy matches, and with tiny ones 1.8 s did.

Every link timed out at once, and the executor replaced them all. A new connection needs three round trips, and its first block two more.

## Design

| Change | Why | Failures of 36 runs: 0.6 to 2.4 s, records of 10 B to 30 kB |
|---|---|---|
| None | | 25 |
| While the feed is late, the source's connection outlives its timeouts, unless another voter has answered a later request. A late renewal is repeated in each block. | A timeout of all links is evidence about the path, not about a connection. With a round trip of 4.8 s, a renewal in every third block arrives after the expiry. | 8 |
| A late block counts for 5 s, not only for transfers that precede it | The first measurement of the new round trip takes that long. | 0 |
| The feed takes its next block from any earlier source | Under random delays the source changed faster than any answered, and the feed stood still for 20 blocks. | Random runs with `connection_delay` and two other faults: 5 lost leases in 200 before, and none in 520 |

## What failed

- A longer timeout also while the feed is on time. On a link of 64 kbit/s with a round trip of 1.1 s, the backlog was discarded too late, and the lease expired.
- A renewal in each block whenever one is late, also on a path that is not delayed. On a slow link, a test's stalled upload was then not revoked in time.

## Cost

An executor that reaches only one voter replaces a silently dropped connection after 3.3 s instead of 2.0 s. `timers.rs` checks that its renewal is still in time.

## What remains

- Above a round trip of 3 s, each renewal is confirmed after the self-fence that it sets. The executor keeps its lease and its state, but applies nothing.
- Connection attempts time out on such a path, so an executor that loses the source's connection too loses its lease.
