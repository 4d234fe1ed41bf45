# The executor's side of standbys

A dead executor froze its matches for 6 s, and rolled them back by up to 21 s. The goal was a pause under 1 s with nothing lost.
`groups-and-reassignment.md` has the ledger's side.

## The rules

Each rule was taken from an explicit-state model, in which removing it gives a counterexample.

| Rule | Without it | Where |
|---|---|---|
| No acknowledgement, update or checkpoint leaves before the standby has its entries. | The promoted standby lacks what a client or the ledger has seen. | `gate.rs` |
| A read or a rejection waits for a part of the stream that was sent after the request arrived. | A replaced primary answers from stale state. | `StreamBuffer::end_batch` |
| A standby stops acknowledging before it submits `Promote`, and serves only once its feed shows it. | Two executors release outputs. A `Detach` may win. | `receiver.rs` |
| A primary holds its outputs from before `Attach` until its feed shows an epoch without that standby. | The ledger promotes an executor that the primary has stopped waiting for. | `group.rs` |
| `Attach` follows an acknowledgement of everything that was released. A member that joins is copied at once. | The standby lacks an acknowledged transaction. | `Phase::Synchronizing`, `Group::add_member` |
| A stream has the number of its epoch, and a primary opens one per epoch. | An old acknowledgement counts for a new stream. | `Replicas::check_stream` |
| A candidate keeps its replica until the ledger is past its epoch. | A late `Attach` and an expiry promote an executor without state. | `Replicas::complete_block` |
| The delta base, the terms and the revocation come from the ledger. Only a finish comes from the log. | A delta is applied to another base, or a predecessor's drain ends the match. | `Delegations::insert_promoted` |

An executor that is promoted without a usable replica revokes the group's members. Serving the committed state under the same number would
drop applied transactions silently.

## Decisions

| Question | Chosen | Other option |
|---|---|---|
| Where does the stream run? | One connection per group to the client port, on both event loops | On the links thread, every client's acknowledgement would cross threads four times. A port of its own would need new certificates and firewall rules. |
| What is framed? | A byte stream of records, cut into payloads of 32 KiB | One record per frame fails for a write set above 1 MiB: a transfer of 6 bytes becomes 24. |
| Who has the delta base? | The promoted standby reads it from the ledger, and serves meanwhile. The event has each slot's committed count, so watermarks are exact. | Following the primary's checkpoints would double a replica's memory, and apply every delta again, to save one read per failover. |
| How does a checkpoint wait? | Its commit waits for the batch with its entries. A renewal omits such checkpoints, and all commits omit those of a group that is silent for 100 ms or 800 ms behind. | Skipping every delegation with an unacknowledged entry starves one that is written continuously. |
| How is a pause of the observer discounted? | Timeouts count periods of 25 ms, and a late one counts once. | Extending a deadline that fired late misses a pause that ends just after the deadline. |
| A primary that has lost only the ledger | Heartbeats carry the height at which its lease is five blocks from expiry. The standby takes over when its own feed reaches it. | Waiting for the expiry pauses from the self-fence until then. If the primary decided, a ledger outage would cause a failover of every group. |

## Who may ask

With all packets *to* one executor dropped, its groups reverted in 8 of 8 runs. Both sides saw silence, the faulty one could still send its request,
and it won whenever it was first. Its lease then expired. `standby/monitor.rs` has the rules that replaced "first request wins".

| Question | Chosen | Other option |
|---|---|---|
| What proves that an executor receives? | A linearizable read of its own lease, sent after 150 ms of silence, so that it has returned at 250 ms | `Status` is cheaper, but a leader on the same host answers it while the host receives nothing, and its last block can still commit. Waiting for the next feed block adds up to 400 ms. |
| How does a standby notice a primary that only sends? | Heartbeats carry the primary's own count of silent periods, and the standby takes the smaller of the two counts. | Echoing the last acknowledged position says the same, but TCP stops the heartbeats after one congestion window. The standby would then need two timers, or would start again from 0. Without the minimum, a standby that was paused believes a stale count. |
| When does a standby stop acknowledging? | When it submits `Promote` | At the timeout, as before: a short silence during a ledger election then paused the group until the election ended. |
| Who yields between two executors that both reach the ledger? | Having lost several failure domains and the majority: a block. Having lost the only one: 75 ms, or 150 ms if no client reaches it either. | A block for every executor without peers makes a silent failover in a cluster of two take 1.1 s. Counting hosts alone decides nothing on a single machine, so there the executors are counted. |

## A primary that only its clients have lost

That took 4.6 s: a report through the ledger, 4 s without a writer, and a move. Now a client that gets no confirmation for 150 ms tells the standby, which relays
it. The primary asks the group's writers for a ping, 8 connections first. If none has answered when a client repeats its report 400 ms later, the standby takes over.

The standby cannot decide this, because it does not know the other writers. The primary cannot decide it from silence alone, because an idle
writer pings only once a second, and input keeps arriving when only the output is lost. A writer that is cut off while another writer of its group is not still takes the old path.

## Slowing a stream, or detaching it

A standby that lagged 250 ms was detached, 276 times in 150 s on busy machines. Each detachment held outputs for a block and added a copy to the congested link.

2,000 matches on 4 executors offered 45 MB/s to a token bucket of 30 MB/s with a queue of 300 ms, for 60 s. All traffic shared it, that of clients and ledger too.
One run each, on a busy machine.

| Rule | Detachments | Ack p99 | Longest pause | Lost |
|---|---|---|---|---|
| Detach after 250 ms of lag (`a5ade5c`) | 34 | 4.5 s | 0.47 s | Nothing |
| **Slow the writers; detach after silence, or after 2 s of lag** | 0 | 40 s | 23 s | Nothing |

Detaching sheds the replication traffic, so the matches run unprotected and later by seconds. Slowing keeps what their owner asked for, and a load that never adapts then
queues in the SDK for as long as the link is too small. [The SDK now limits that backlog](#limiting-the-backlog).
A refused transaction crosses that link again. Pausing the connection would avoid the second upload, but would stop the matches of all other groups on it.

| Mechanism | Evidence, in the engine's tests |
|---|---|
| Writers get `overloaded` while the backlog exceeds what the stream carried in 400 ms. The age of the oldest byte would tell that too late. | At 2 and 5 times the link's rate: 85% and 90% of it used, and acks within 0.31 and 0.85 s |
| A standby acknowledges parts of a payload, and the timeout is twice the longest recent delay. | An entry that takes 1.2 s, and silences that grow to 600 ms, detach nothing. |
| A copy keeps twice what its stream carried in a round trip and a period in flight. | A live stream on the same 1 MB/s waits at most 135 ms. |

**What failed:** pacing the copy by a rate that grew until the lag did overshot, and the live stream waited 1.8 s. The window then doubled without limit, because only whole
payloads are acknowledged, and one of 256 KiB looks like a fast link. Payloads are now 32 KiB.

## Cost

Two executors with 20,000 matches of 50 updates per tick, on a machine with a load average of 60 to 80. One run each, so only the CPU time means anything.

| Build | Executor cores | Replaying, relative to the primary's request handling in the same profile |
|---|---|---|
| Without standbys | 0.61 | |
| A replica uses the general decoder, and prefetches a member's values at once | 1.32 | 1.6 |
| **It uses the apply path's loop for runs of patches, and its spread prefetches** | 0.95 | about 0.8 |

The second row's profile had 20% of the executor in replaying, which is what led to the third. The third run was also the most starved of CPU
(p99 of the generator's delay 23 ms), which makes batches larger and so flatters it.

The stream carries each write set with about 20 bytes of framing, so a primary sends about as much as it receives: 8.2 MB/s per 1,000 such matches (computed).

## Packets

A replicated transaction costs six socket calls, and 64% of an executor's time at the peak was the kernel's. One run each, on one machine.

| Change | Load | Cores per executor | Ack p50, p99 |
|---|---|---|---|
| Without standbys | 40,000 matches on 8 executors | 0.40, with 357,000 TCP segments/s in all | 0.80, 1.65 ms |
| A write waits half a round trip while another is unacknowledged | The same | 0.96, with 827,000 | 1.04, 2.73 ms |
| Also up to 750 µs, by the size of its group | 5,350 matches on 2, idle machine | 0.65 | 1.06, 2.02 ms |
| The same | 5,000 on 2, busy machine | 0.32 | 1.42, 8.7 ms |
| **Instead, up to 650 µs between the event loop's wakeups,** by its members and replicas | The same | 0.24 | 2.11, 7.1 ms |
| The same | 40,000 on 8, with other load (read p99 10.8 ms, against 6.2 ms in the second row) | 0.47, with 454,000 | 2.88, 9.9 ms |

The first rule is for networks whose round trip grows with their packets, and was not measured on one. The only run without it had faults, so it is not
comparable. **Wrong guess:** that busy time which batching would remove is harmless. The ledger admits by the busy fraction, and in the third row it refused 34,650 of 40,000 matches.
Spacing only the streams leaves a wakeup per client packet. With 10 matches each, executors used 0.03 cores. The limit then became 400 µs, and is now 133 µs.

## The p99 ack of `failover`

It was 7.5 ms against 5. **Wrong guess:** that the faults or the copies cause most of it. It is as high before the first fault. A scenario that isolates an executor
sends all its traffic through a fault proxy, which an ack with a standby crosses four times. The proxies' four workers were 75% busy.
Each row is one run at 40,000 matches on 32 cores.

| Proxies | Batch interval | Window | Ack p50, p99 | Cores: proxies, executors |
|---|---|---|---|---|
| None | 400 µs | 25 s with a kill, of which 10 s still started matches | 1.7, 3.2 ms | 0, 3.6 |
| One runtime with 4 workers | 400 µs | 18 s with an isolation | 3.1, 8.6 ms | 3.0, 3.4 |
| 8 threads that each poll their own sockets | 400 µs | The same | 2.5, 6.9 ms | 4.4, 4.3 |
| The same, on another machine | 400 µs | The whole scenario | p99 6.8 ms | Executors 5.1 |
| **The same** | **133 µs** | The whole scenario | p99 5.8 ms | Executors 4.9 |
| None | 133 µs | 8 s without a fault | p99 2.4 ms | 0, 5.4 |

Three changes were switched on and off every 3 s of one run with proxies, and the ledger nodes got a niceness of 10 for its second half.
Each cell has the p99 of single seconds, in ms.

| Change | First half | Second half |
|---|---|---|
| None | 6.2, 5.7 | 4.4, 5.0 |
| The SDK does not space its writes | 5.3, 5.5 | 4.2, 4.2 |
| **A batch interval of 133 µs** | 5.0, 4.6 | 4.1, 4.1 |
| An idle proxy thread sleeps 100 µs | 5.6, 4.9 | 4.7, 4.2 |

Only the interval was kept. It spends idle time: two executors with 20,000 matches each, counting both roles, used 0.67 cores each
(p99 ack 6.0 ms over 8 s, beside other load). The SDK's spacing is needed between machines. The niceness was not alternated, and was not tried with ledger faults.

## Limiting the backlog

Under congestion, every handle kept accepting transactions. A refused one then waited behind the connection's whole queue, and the queue outlasted the congestion.
`scripts/check-congestion` gives 1,000 matches 120 Mbit/s for a minute, two thirds of what they offer, and 400 Mbit/s otherwise. The machine was busy.

| SDK | Longest pause | Hand-back p99 | Worst p99 ack of a second, from 5 s afterwards | Ticks applied |
|---|---|---|---|---|
| Keeps everything (one run) | 7.3 s | 43 s | 22.7 s | 99.9% |
| **Accepts what was applied in the last 2 s** (two runs) | 3.8, 4.9 s | 10, 11 s | 40, 45 ms, against 55 ms before the congestion | 70% |

Neither lost an acknowledged tick or a standby. With an unlimited link afterwards, both recover within a second, so that check showed nothing.
A limit on a transaction's age alone would also refuse ticks during an outage and its recovery, and from an application that limits its own pipeline.

## Waiting for the standby, or acknowledging at once

With a short lease from the standby, a primary could acknowledge at once and replicate behind. That saves one round trip between executors
per acknowledgement, and none of the CPU time or traffic above. A crash then loses the acknowledged transactions of the last round trip, at
400,000 ticks a second some in every crash, so clients would again need a rollback path. The standby must also wait out that lease before it serves,
even after a reset. That variant was not built. A run without standbys bounds its gain from above: at the peak on one machine, 0.24 ms of the
median ack (1.04 against 0.80 ms) and 1.1 ms of the p99 (2.73 against 1.65 ms). Between machines it would also save their round trip.

## What the simulator found

- An expiring lease's groups end before its `LeaseExpired`, and the gate of a group with members was removed.
- A snapshot was released after its channel had closed and the updates before it had been dropped. The flow control queues had the same gap.
- A draining candidate exited while its `Attach` was on its way to the ledger.
- A primary that lost a group kept the loads of its members' additions, and the loader panicked when a promotion brought a member back.

## What a check on real processes found

Once in about 57 faults, an owner got `unauthorized` for good at a promotion, and a player never reached the new primary. The cause was inferred from the logs
and the source. The client had asked a former standby's lease to announce promotions. That executor had restarted at the same address and was promoted under its new
lease, and the answer named no lease. **Wrong guess:** that the new primary lacked the owner's keys.

That search also showed that a replaced primary answers an open with `StaleDelegation` although the standby may have its claim, so the client must count the attempt.
