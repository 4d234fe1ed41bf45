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
- **Test.** The case `standbys/lossy-congestion-removes-standbys`, which is expected to fail.

## Second attempt: TCP without its backoff

Linux 6.15 has socket options for the least and the greatest retransmission timeout. The attempt set their defaults in each executor's network namespace, which covers all its sockets.
*Fast* is 5 ms to 1 s, with linear timeouts for thin streams. A temporary build turned the detectors off. Each row is one run of the case on a busy host, with BBR unless it names another algorithm.

| TCP | Detectors turned off | Matches that lost their standby | Promotions and detachments requested | Committed transactions |
|---|---|---|---|---|
| Default | None | 40 | 7 | 7,794 |
| 5 ms to 1 s | None | 40 | 16 | 7,605 |
| Fast | None | 40 | 10 | 7,290 |
| Reno, 20 ms to 1 s | None | 40 | 10 | 7,641 |
| Default | Silence, lag, the writers' probe | 40 | 6 | 6,971 |
| At most 1 s | The same | 40 | 7 | 7,080 |
| Fast | The same | 34 | 8 | 3,619 |
| Fast, Reno | The same | 40 | 12 | 4,634 |

In the last four rows, every change was a handover that the primary's heartbeat asked for, as it does when renewals or checkpoints are late. Without that too, the case passes, and shows what the streams then go through:

| TCP | Longest silence | Silences of 250 ms; of 1 s | Longest lag | Committed transactions |
|---|---|---|---|---|
| Default | 10 s | 179; 24 | 10.6 s | 942 |
| Fast | 4 s | 189; 25 | 28 s | 993 |
| Fast, with packets of 576 bytes | 2.5 s | 121; 5 | 5.3 s | 882 |

- **Why it failed.** The queue holds two packets and drops a fifth to two fifths of them. Faster retransmissions add to that, so they shorten the longest silence, but those that look like a cut stay as frequent.
  And each executor is offered four times its link, so the backlog that builds up before the writers are slowed can exceed the lag limit of 2 s.
- **Keeping the standby stops the match.** The runs that kept it committed an eighth as much, because outputs and checkpoints wait for the stream. The case can be passed only at that price, or by a design that avoids the loss.
- **What a fix needs.** One rate limit for all of an executor's output, so that it does not overflow its own queue; and heartbeats as datagrams, so that the first 250 ms differ from a cut. Neither was built. Datagrams had gaps of 0.3 s under this load.
