# Renewals as datagrams

## Problem

A renewal needed a connection, and a recent height from it. TCP stalls for a round trip after a sudden delay, and a new connection takes three. The simulator and the proxies showed neither.

**Invariant.** A running executor keeps its lease if datagrams reach a connected voter and return within 4.8 s, unless its feed has stalled for a whole TTL.

## Design

While its renewal is late, an executor sends one datagram per block time: in turn to the last voter with a current height, and to the next of all. It has a signed renewal for the greatest known height, and for 2.4 s a postdated one. The voter submits the later one that is valid, and answers with its height and the connected clock.

| Concern | Rule |
|---|---|
| P2 | These renewals move the self-fence as any commit does: when the feed shows them, from the time of their signature. |
| P4 | They name at most a TTL beyond the feed. Heights from datagrams count for 3.6 s and a round trip after the feed's last block, and at most 6 s, on the connected clock. The leader counts no copy as contact. |
| Forged answers | An answer repeats a random token, and its height is used only for these renewals. |
| Load and replays | A voter verifies only a renewal that extends the lease: per block time, 4 per lease and 1,024 in all. An answer is shorter than its request. |
| TCP's stall | The answers' round trip, or a gap in the probes, lengthens the timeouts of the connections. |
| 0.2.0, or no UDP | Such a voter drops the request. The postdated renewal on the bypasses and `DELAYED_FEED_TIMEOUT` remain for that. |

## Options

| Option | Result |
|---|---|
| The probes' MAC and heights alone | A restarted voter has no key, and probes once a second are too sparse at a round trip of 4.8 s. |
| Every voter in each block time | By calculation, it takes half of a link of 64 kbit/s. |
| At most the last confirmed expiry height | That lags by a round trip. The scripted runs with random delays still lost a lease. |
| Datagrams with the old timeouts | The source's connection was replaced during its stall, and no new one was ready in time. |

## Cost

About 0.8 kB/s per executor while its renewal is late. An executor that loses only TCP keeps its records locked for about 10 s instead of 6.
