# Bug 99: congestion with loss removes standbys

- **Found by** `scripts/check-congestion` with a short queue.
- **Symptom.** In the case, all 40 matches lose their standby, although no executor fails.
- **Cause.** TCP's retransmission timeouts silence a stream for seconds, which to its two ends looks like a failed peer.
- **Not fixed.** The echo of bug 68 did not change the result.
- **Attempt.** Both ends read `TCP_INFO` every 25 ms. Packets out of order, or retransmissions that were then acknowledged, show a path that drops some packets and
  delivers others, which a dead peer or a cut does not. For 10 s after such a loss, neither silence nor lag changed the group, unless a member was revoked. A reset still did.

| Rule, in the case with 40 matches for 40 s | Changes requested | Matches that lost their standby |
|---|---|---|
| Loss of at least 3 packets and 5% suspends the timeouts (one run) | 10 | 40 |
| Any loss of 2% does, and also suspends the handovers for an old heartbeat and for silent writers (two runs) | 4, 6 | 26, 26 |

- **Why it failed.** When the congestion starts, some streams lose every packet in flight, so their first 250 ms equal a cut. Later, in both runs, one stream lost
  so many retransmissions that a frame was incomplete after 10 s. TCP's backoff has no bound below the 15 s of P4, so no timeout keeps every standby.
- **Why it was not kept.** It still failed the case. On a lossy link it would lengthen the pause after a silent failure from 1 s to a lease's expiry, and hold back
  the group's checkpoints as long, which makes a rollback larger if both executors then fail.
- **Idea.** Let one stream's loss count for all streams of its executor. A fix also needs a transport without that backoff, such as a new connection that continues a stream.
- **Test.** The case `standbys/lossy-congestion-removes-standbys`, which is expected to fail.
