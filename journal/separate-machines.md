# The peak on 29 machines

Five ledger machines of 8 cores, 8 executor machines of 2 cores and 16 generator machines of 4 cores, all virtual, with TLS.
Their traffic passes through tunnels that use their own cores. `docs/performance.md` has the current figures.

## The first runs

The binary was that of `8074cb2`. The p99 lag was 3.68 s without faults, 4.15 to 4.25 s with them, and 5.17 s over three sites. The p99 ack
was 56 to 117 ms.

- **The executors' network is the bottleneck.** Each takes about 41 MB/s of ticks. Measured from outside, their machines ran at 85 to
  100% of both cores even at 15,000 matches, while the same executors use 0.4 cores each on loopback. A bare echo at the same rate and
  size had a p99 of 13 ms to one of these machines and 385 ms to another, in the same seconds. The p99 ack of 78 ms lies between the two, so
  the target of twice the echo is not decided by this measurement.
- **Commit lag hardly notices.** It was 3.68 s against 3.43 s on one machine, because a credit's deadline is relative.
- **A slow follower costs nothing in lag.** With its disk capped at 4 MiB/s, half of the block rate, the figures equal those without the cap.
- **Three sites leave no margin.** Writable took 7.49 s against a limit of 7.5 s, and resume 8.1 s. The report is marked invalid, because only 110
  of 455 blocks were audited. The likely cause, not confirmed: the auditor fetches 3 MB blocks one at a time, over a 40 ms round trip.
  Every read and outcome was still checked.

## The three sites had margin after all

The fault log of the run with 7.49 s shows that the leader lost power 1.2 s after the executor's pause began, instead of 25 s after. The
lease thus expired across an election, for which the limit is 15 s. The kill in the same run was writable in 6.12 s. With the faults at
their planned times, the same binary's successor `7770fcd` took 5.96 and 6.20 s, which is the lease's 15 blocks and a direct write.

The audit did fail because it fetched one block at a time: 76 of 441 blocks in that repeat, and all of them with four fetches in flight.

## Packets, not bytes, saturated the executors

The echo now runs from all 16 generators to all 8 executors at once, with 820-byte requests at each executor's share of 400,000/s, for 15 s.
Its p99 over all requests was 31 to 38 ms in every run, so the earlier 13 and 385 ms came from single machines.

Against that, the p99 ack was 213 ms, although the executor used 0.25 of 2 cores. A generator wrote to each connection every 0.5 ms, so a
packet held about two ticks, and the tunnel, the kernel and the host took the rest of the machine.

The SDK now measures each connection's round trip, and from 3 ms on it spaces the writes by a third of that, at most 3 ms. Two consecutive
runs of 40 s on the same machines, which differ only in this change:

| | TCP segments/s into the median executor machine, the tunnel's included | p50 ack | p99 ack | p99 echo | p99 lag | p99 hand-back |
|---|---|---|---|---|---|---|
| Each write at once | 54,500 | 10.0 ms | 213 ms | 38 ms | 3.67 s | 1.02 s |
| Coalesced | 28,400 | 5.5 ms | 29 ms | 32 ms | 3.40 s | 0.66 s |

Seven later runs had 29 to 36 ms. Waiting lowered even the median, because it removed the queue. The echo does not coalesce, which is
why the ack can be below it. The bytes per tick did not change.

Two options were not built. Nagle's algorithm allows one small packet per round trip, so it adds up to a whole round trip on a long link. A
fixed delay would also slow down loopback, where the ack's limit is 5 ms. The TypeScript SDK does not coalesce in this way.

## Power loss

15,000 matches that rewrite every byte, which saturates the ledger. In one run the leader lost power, then three voters, then all five,
each for 8 to 11 s and with their unsynced writes dropped. Then one machine was destroyed and replaced by an empty one. There was no
violation and no revert in 2.5 million verified reads and 5 million compared final records. The longest pause of a match was 13 s.

## A failure of the harness

The first 30-minute run of random faults on such a machine lost one executor after another to "address already in use". Local clusters
chose ports up to 30,000, and these machines start their ephemeral ports at 16,384, so an outgoing connection took the port of a node
that was down. Local clusters now stay below 16,384. The run went on for 15 minutes without executors: `bench` reported an unexpected
exit only at the end. It now ends the run at once.

## Two soaks

`scenarios/soak.toml` with seed 46 and the limits of `distributed/peak.toml`, for 45 minutes each. Neither had a violation or a revert.

| Code | Report | p99 lag | p99 ack | p99 read | Verified reads | Memory of a ledger node, first and last 5 minutes |
|---|---|---|---|---|---|---|
| `89e2020` | Valid | 3.40 s | 27 ms | 41 ms | 139 million | At most 2,219 and 2,253 MiB |
| `c84b94f` | Invalid: 15 of 16 shards | 3.39 s | 27 ms | 45 ms | 133 million | At most 2,227 and 2,277 MiB |

In the second, one generator machine was lost with its partial report, so its matches were not checked. The lag fell by 0.1 s at minute 33,
which dates the loss. The cause is unknown. Memory exhaustion is unlikely, since the other generators used at most 288 MiB of 16 GiB.
All 7,108 blocks were audited, and 14 million final records compared. The run was not repeated.

## Faults and power loss with the sync mark

Each ran once on `c84b94f`, was valid, and had no violation and no healthy revert.

- `distributed/faults.toml`: writable in 6.17 s after the kill and 6.02 s after the pause, and resumed within 6.43 s. The leader's power loss
  caused one block interval of 1.2 s. The p99 lag was 3.67 s, the ack 27 ms, the echo 30 ms and the read 129 ms.
- `distributed/power-loss.toml`: all five voters lost power at once, four times, for 6 s each. A leader was elected within 4 s of each restart,
  without an operator or a `quarantine/`. Nothing reverted, in 2.5 million verified reads and 5 million compared final records. The longest
  block interval was 10.8 s. No voter had to cut its log, so this run did not exercise a torn record. The storage unit tests do.

## 100,000 matches on 960 executors

Commit `4d2c7c9`, with TLS: five voters of 8 cores, 80 hosts of 2 cores with 12 executors each, and 128 generators of 2 cores. One run each. Both are valid, and have no violation
and no healthy revert. No bare echo was run beside them.

| | `distributed/headroom.toml` | 40,000 recorded matches, 50,000 reads/s, a 40 s window |
|---|---|---|
| Ticks | 98.97% | 99.96% |
| Commit lag: p50, p99 | 4.8 s, **9.83 s** (limit 8.76) | 0.82 s, 1.63 s |
| Ack: p50, p99 | 3.1 ms, 24.8 ms | 2.3 ms, 16.1 ms |
| Read p99 | 153 ms | 81 ms |
| Not started within the warm-up | **7,237** after 75 s | None after 60 s |
| After the faults | 10,526 reverts; writable in 10.0 s, resumed in 10.3 s | No fault |
| Checked | 18 million reads, 31 million final records, 602 blocks | 5 million reads, 14 million final records, 408 blocks |

On `a5ade5c` a similar layout was invalid, with 76,000 matches started after 75 s. The late starts fall into the measured window, where they take writes from checkpoints.
The recorded game had 22,000 checkpoints per block, of 141 B each with everything else in the block, and models took 2% of the writes. Each executor trains its own model on
about 42 matches. That may explain the bytes, but was not examined.

A partial report holds the scenario's debug text as its identity, which with a trace is 29 MB.

## A soak with standbys, programs and changing keys

`distributed/soak.toml` on `5ccf673`, which has planned switches and placement by load but not yet bundles: five voters of 8 cores, and 32 executor and 32 generator
machines of 2 cores, most of them at 95 to 100% of their processors. One run, valid and passed.

| Violations, reverts, lost ticks | Ticks | p99 lag | p99 ack | Protected | Needless standby changes | Longest pause | p99 join, leave |
|---|---|---|---|---|---|---|---|
| 0 | 99.96% | 3.64 s | 39 ms | 99.997% | 21 in 45 minutes | 0.72 s | 0.71 s, 0.75 s |

`a5ade5c` had 276 detachments in 150 s on fewer, larger machines. 140 million reads, 13 million final records and 7,113 blocks were checked, and 7,499 results were undetermined.
From the sixth minute to the 45th, two sampled voters grew from 2,327 to 2,337 MiB and from 2,466 to 2,488 MiB, and two sampled executors from 87 to 106 MiB and from 90 to 99 MiB.

## Host faults and congestion with standbys

`4d132a1`, with TLS: five voters of 8 cores, 32 executor and 32 generator machines of 2 cores, 40,000 matches and 50,000 reads/s. **No run is valid**, each by an error of its set-up.

| Run | What invalidates it | Result |
|---|---|---|
| 100,000 matches on 960 executors and 101 machines | Writing 5.6 million records took up to 106 s, and the start time allowed 75 s. | None. A bare echo of 820 bytes at a million requests a second had a p99 of 39 ms there. |
| No standbys, a window of 20 s | A leftover fault had replaced one voter with a node of another chain, so its final state was missing. | p99 ack 19.1 ms, lag 3.46 s, 99.96% of the ticks |
| Standbys, a window of 152 s | 15 of the 32 partial reports were lost, because they exceeded a limit of the transfer. | Below. The logs of all executors are complete. |

| Phase of the third run | Detachments, takeovers | In the 17 shards |
|---|---|---|
| The warm-up, and 30 s without a fault | 0, 0 | The median second had a p99 ack of 29.7 ms, against 18.9 ms without standbys. |
| An executor's host loses power | 7, 4 | 611 matches paused for at most 0.70 s, and lost nothing. |
| Another is silently cut off | 4, 4 | Only 2 of its matches were in these shards. They paused for 0.59 s, and lost nothing. |
| Each executor machine is limited to 110 Mbit/s for 60 s, two thirds of its input | 496, 234 | Pauses of up to 23 s, groups unprotected for up to 62 s, and **126 reverts** with 4,167 ticks. The p99 ack was 79 ms after 4 s, and 45 ms after 6 s. |

There was no violation in 3.9 million reads and 6.4 million final records. Over the window, 73% of the match time was protected. An earlier run of the same faults, without
any report, had 511 detachments and 251 takeovers during the congestion, and none before the first fault.

**The reverts.** No lease expired during the congestion. But executors revoked 287 delegations whose writers had been silent for 4 s, and whose move had not committed
within 1.6 s. Both had the same cause, so the revoke could not speed anything up, and only started the deadline of a revert. The share of reverts fits that, but the two sets were not
matched one by one. Four runs on one machine did not reproduce the reverts.

**What failed.** With `6e359ec`, an executor revoked nothing while its checkpoints were late. The [independent check](independent-check.md#postponed-revokes) showed that a slow link then keeps
records locked for as long as it is slow, against P4, so the change was reverted. A limit on the postponement would gain nothing: the silence, the wait for a move, the revoke's deadline and an election
already use the 15 s. The final checkpoint has to arrive instead, for example on a new connection. That was not built.

**The protection.** `scripts/check-congestion` has a queue of 300 ms, which mostly delays packets. With a short queue packets are lost, TCP's retransmission timer backs off, and
one stream is silent for seconds while its peer is healthy. The guess was that new streams forget the longer timeout that earlier ones had learned. A fixed timeout bounds what remembering could gain.
Each cell is one run of 1,000 matches on a busy machine, with 30 s at two thirds of the offered rate: needless standby changes, and the protected share.

| Timeout | Queue of 50 ms | Queue of 10 ms |
|---|---|---|
| 250 ms, adapting up to 1 s (kept) | 9, 92.5% | 22, 79.7% |
| Always 1 s | 2, 98.7% | 27, 79.7% |
| Always 2 s | 5, 96.3% | 27, 84.1% |

So no timeout keeps the protection under heavy loss, and a longer one would lengthen every real failover. What remains untried is a sign of life that does not share the stream's connection, and
writers that slow down before the queue overflows.

## Everything on, and a million players, in three zones

One machine of 32 cores leaves two questions.

1. `live-game` passes one run of three there, and is short of processor time. Does it meet its limits in seconds when each node has its own machine, with TLS and a round trip between three zones?
2. `million-players` has no verdict, and has never run on more than 8 executors. With 1,000, and a standby for a tenth of the matches, is the lag within 1.25 times its floor,
   and does the loss of the leader's zone roll back a match that had a standby? One machine cannot show whether the leader's link carries 1,000 executors through that loss.
