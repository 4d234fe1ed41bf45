# Runs on separate machines

The first runs had five ledger machines of 8 cores, 8 executor machines of 2 cores and 16 generator machines of 4 cores, all virtual, with TLS.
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

All runs use TLS, five voters of 8 cores in the zones a, a, b, b and c, and 12 generator machines of 4 cores. The round trip between idle machines is about 2 ms, and no delay was added.
Each was first rehearsed at 1/200 of its size in network namespaces. In one rehearsal the executors of two zones died, and the merge reported 37 `protected_reverts`, so that check can fail when faults are not announced.

### Everything on

The scenario is `live-game` with its limits and faults. Each executor has its own machine, and the fault of `executor_busiest` hits an executor that was chosen before the run. Every run is valid, and has no violation, revert or lost tick.

| Code | Executors | p99 lag (1.0 s) | Join (1.25 s) | Leave (1.0 s) | Direct write (0.7 s) | Longest pause (1.0 s) | Ticks (99.5%) | p99 ack |
|---|---|---|---|---|---|---|---|---|
| `87d9b86c` | 8, on 6 cores each | **1.05 s** | **1.55 s** | **1.87 s** | 0.57 s | **2.32 s** | 99.60% | 1,524 ms |
| `87d9b86c` | 16, on 4 cores each | 0.86 s | 1.11 s | 0.83 s | 0.49 s | **1.22 s** | 99.97% | 86 ms |
| `e74e29bd`, **passed** | 16, on 4 cores each | 0.88 s | 1.19 s | 0.81 s | 0.50 s | 0.70 s | 99.97% | 104 ms |

**Eight executors are too few with TLS on these machines.** Each receives 170 MB/s and sends 90 MB/s, and its event loop used 0.8 to 0.9 cores before the first fault, of which 0.2 were in the kernel. The hosts withheld up to 2 cores of a machine.
After a fault the survivors refused 128,000 ticks as `overloaded`, and up to 20% of the checkpoints missed their seal. The ledger was not the limit: a voter used about 2 of 8 cores, and the leader sent 55 MB/s.
With 16 executors a loop used 0.65 cores, since it batches less. In a profile of one, the model's encoder had 12%, copying 9% and AES 5%, so no single function would halve that.

**Utilization hides the differences between saturated executors.** Socket calls and checkpoints count by 0.3, so a loop that is always busy reports 50 to 60% until it refuses transactions. One executor with 8,000 matches and 1,800 replicas reported 52%,
and at the same time another with 4,200 and 5,400 reported 54%. So rebalancing left them unequal for 20 s. The factor also decides admission, and was not changed.

**The pause of 1.22 s** is not from an injected fault: those paused matches for at most 0.27 s (kill), 0.09 s (drain) and 0.67 s (isolation). It fell into the warm-up, which `longest_pause_s` includes.
The host of one standby withheld 2.0 to 2.5 of its 4 cores at that time. That standby heard nothing from one primary, and took over its 682 matches.
Nothing was changed for that, so the third run passed because no host starved an executor as much. It has previews of commits that change keys, which did not shorten the joins here.

The scenario's own 8 executors were not run again. In all three runs a voter held 7.0 to 7.5 GiB, which in the first was flat from the warm-up on.

### A million players

`distributed/million-players`, with 50 executors on each of 20 machines. Zone a has the leader, another voter and 350 executors. It is cut off silently, loses its processes a second later, and returns after 25 s.
The voters' unsynced writes survive. The 20 million records take 4 minutes to write, and 6.7 GiB of a voter's disk. In the valid runs, all matches had started after about 160 s.

| Code | Cores per executor machine | p99 lag (18.2 s) | Each second's p99 before the fault | Worst lag | Reverts, and those with a standby | Writable, resumed | Needless standby changes |
|---|---|---|---|---|---|---|---|
| `87d9b86c` | 4 | **19.4 s** | 18.2 to 18.7 s | 40.5 s | 62,817 and 0 | 8.8 s, 14.8 s | 107 |
| `fa9494ec`, **invalid**: 11 of 12 shards | 6 | 18.5 s | About 17 s | 32.6 s | 58,662 and 0 | 9.4 s, 15.5 s | 142 |
| `fa9494ec` | 6 | **19.3 s** | 18.7 to 19.3 s | 33.7 s | 64,069 and 0 | 7.9 s, 12.4 s | 29 |

No run has a violation or a healthy revert. Each valid one checked 8.6 million reads, 100 million final records and all blocks, and its matches with a standby were protected for 99% of the time. A voter had at most 5.8 GiB.
The worst lag is [bug 377](bugs/bug-377-failover-postpones-checkpoint.md). In the first run, the first 100 needless changes all involve one machine whose host withheld 1.6 of its 4 cores.

In the second, one generator finished its records 0.4 s after the start time, which had allowed 275 s. So it had only 184,000 matches, and its lag does not count. The third allowed 330 s.
Before that one's fault, the leader's host withheld 2.5 of its 8 cores, and 2 to 3% of the budget went unused.

The valid runs also miss three limits of the one-machine scenario, which has no election: a p99 read of 214 to 250 ms, a direct write of 1.2 to 1.4 s, and a block interval of 0.49 to 0.67 s. Without the fault, the first two were about 60 to 100 ms and 0.73 s.

**The leader's link is not the limit.** The leader sent 32 MB/s and used 1.3 cores, and before the fault the blocks were full and 0.40 s apart. So replicas and archives still follow the leader. The budget is the limit, here in the first run:

| Use | Writes/s | One round, with this and the rows above |
|---|---|---|
| 600 changed bytes per checkpoint | 1,599 | 14.6 s, the floor |
| New delegations; direct writes | 191; 82 | 17.0 s |
| About 18 bytes of header and delta framing per checkpoint | 48 | 17.5 s |
| About 128 bytes per commit, and empty renewals | 64 | 18.1 s |
| Left unused | 16 | 18.3 s |

Eight executors have almost none of the fourth row, and had 17.4 to 17.7 s on one machine. So on 1,000 the lag is at its limit before any fault.

The loss of the zone then raised it to 21 s for about 15 s. The election stopped the blocks for 1.4 s. The blocks that reverted 62,817 matches took up to 0.8 s each. And 1,988 changes of standbys, 350 expiries and 1,076 writes of resumes took 1.7 s of the budget.

| Option | Verdict |
|---|---|
| A lower tick rate | Rejected. The lag counts from a match's first tick after its checkpoint, so at 0.25 ticks a second it would be about 1.5 s shorter with the same round. |
| Batch new delegations whenever blocks are full | Not built. It saves 42 writes/s, or 0.45 s, and a client with 8 starts a second would wait 0.5 s for each batch. |
| Commits without their signer and chain ID | Not built. It saves 20 writes/s, or 0.2 s, and decoding would need the state ([start rate](start-rate.md#the-roofline-of-the-lag)). |
| Bundle changes of standbys, as commits are | Not built. Each takes a whole write, so this saves about 1 s of budget in a zone's loss. It changes the block format and the budget's rules. |

By calculation, the limit needs about all of the last three.
