# Scheduling: details at `87d9b86c`

Constants, internal orderings and past runs that [the manual](../../docs/internals/scheduling.md) leaves out. The code takes precedence.

## One block

| Time after the previous seal | Step |
|---|---|
| About 20 ms | The previous block commits, once a quorum has stored it and the nodes that are up to date have executed it (or 160 ms later). Each executor reports its demand as a histogram of weighted age. |
| 240 ms, or earlier if encoding or executing the commits takes longer | The leader opens the block, once the executors that had credit have reported. It executes the queued transactions within their classes' shares, and sends the rest of the budget to the executors as credits. |
| Until 380 ms | Each executor snapshots its urgent and then its oldest delegations, and sends commits that fill its credit, spread over the time that the ledger needs for them. The leader executes them as they arrive. If they use [models](../../docs/internals/models.md), it also sends them ahead to the other nodes, which execute them too. |
| 400 ms | The leader seals the block: expiries, changes of standbys, renewals, reassignments, the remaining credited commits, and then the transactions that arrived since it opened. |

A commit that misses its seal goes into the next block, which reserves its room and executes it after sending the credits.
While commits are late, as on a congested or distant leader, the credits
exceed the block's room by twice the recent late writes, and by at most one block. Blocks then stay full, and a checkpoint waits a block longer.
After a slow commit the seal waits 70 to 130 ms for demand and commits, unless most commits are late anyway.

The seal also waits up to 100 ms while the queued commits would take more than 40 ms to execute. To avoid that, the leader credits only what it
can execute in time, but at least two thirds of a round of checkpoints.

At most one block is uncommitted. A new leader waits 400 ms before its first seal, and in its first 5 blocks
expires only leases that are 5 blocks overdue.

## Expiry

A lease expires at its expiry height, or earlier once its executor has been silent for the lease's duration: `lease_ttl_blocks` times 400 ms.
So slow blocks and elections delay a dead executor's revert only by the two blocks that begin and commit it.

Silence is measured on the *connected clock*, which the voters share. It runs only while three recovered voters run and hear each other, so an outage expires nothing.
Any commit, report of demand or status request ends the silence. So does the echo of a *probe*, which each voter sends by UDP once a second, unless the executor's renewal is overdue.
A probe also tells the executor that a paused voter runs again, so that it reconnects without TCP's backoff.

However silent the executor seems, the leader waits until its [self-fence](../../docs/internals/architecture.md#invariants) has passed. A revoke reaches its deadline by the same clock, one TTL after it arrived.

## Classes

A class saves its share over several blocks until its first item fits, so a large transaction or checkpoint
does not starve. Within a class, principals with a backlog get equal numbers of writes.

Under overload every checkpoint interval stretches evenly. A delegation of weight `w` is checkpointed `w` times
as often as one of weight 1. Periodic checkpoints keep 30% of an executor's credit beside its urgent ones, and a checkpoint that has outgrown its
credit asks for its expected growth too. While credit is short, an executor prefers the smaller of checkpoints whose ages differ by less than 200 ms.

A checkpoint above 4 writes is *large*. Small and large ones are served by age together, except that small ones get half of the urgent
and of the periodic writes whenever they need it. So large delegations do not delay small ones, on their own executor or on others.

## Time and memory

Writes do not bound a transaction's work: it may fail, or change one byte of many large records. The ledger copies a changed record
whole, and keeps the original for 40 blocks. So each block also has these quotas:

| Quota per block | Size | How it is kept |
|---|---|---|
| Processor time of clients' transactions, also of failed ones | 120 ms | The leader measures each one. |
| Records that clients' transactions load from disk | 40,000, where each KiB counts as another | A transaction waits in its queue until they are loaded, which the flows take turns at. A leader hands over if its disk takes 3 s for that, or if stalled writes to its store defer transactions. |
| Records that clients' transactions replace, and 256 bytes for each | The chain's [limit in memory](../../docs/reference/quotas.md) / 176: 93 MiB by default | The same. It pauses while 44 times as much, and at least 88 full blocks, has not reached the disk. |
| Values of the delegations that have a checkpoint. With key changes, also their keys and 256 bytes for each change. | That limit / 88: 186 MiB by default. Always 192 MiB for final checkpoints. | A checkpoint spends at least its share of the quota as a share of the block's credits, and never more than a rewrite of the largest delegation. |

Both byte quotas are at most 192 MiB, and at least the bytes that a block carries (3.2 MB).

A principal's transactions in one class are a *flow*. What a flow uses is its debt, and each block repays three quarters of a quota, evenly
between the flows. A flow that owes that much waits, and its queue then fills and answers `overloaded`. While the flows together owe
a block's processor time or reads, only the classes that owe less than a fifth of that continue. Expiries, renewals, failovers and commits never wait for these quotas.

While the flows together owe 8 blocks' bytes, and at least 128 MiB, only small transactions run. The leader measures each in a trial, and admits it if it
fits into half of what is free of a *reserve*. The reserve is an eighth of that limit, and each block restores a quarter of the quota to it.

Between two blocks, a node relays at most 2 blocks of writes for one class of a principal and 8 in all, and answers `overloaded` beyond that. Each class can relay 1 block whatever the others do. Relayed submissions have a queue of 64 MiB on the leader, which it serves only when no block is due. A node sends a dropped one again after 5 blocks.

## Bundles

Consecutive commits of different leases are one transaction, a *bundle*, which is charged for the sum of their bytes, items and delegations.
A commit without checkpoints counts as one item. So about 30 renewals share a write, and a commit does not pay for the unused part of its last write.

- Each part keeps its signature, validity, ID and result. A part that is refused is left out, and the others are unaffected.
- A bundle ends before any other kind of transaction, a second commit of one of its leases, or a commit that would add more than it costs alone.
  It costs at most 60% of a block. The leader waits for no part.
- `GET /v1/blocks/HEIGHT` shows it with the `kind` `bundle`. Its `raw` is its range of the block: each part after its length as a varint.
- A credit counts commits at their cost outside a bundle. With more than 16 credited executors, the leader grants the recent savings as further credits.

## Batches of new delegations

One `delegate` transaction may hold up to 8 requests of its signer that name distinct keys, and is charged for their sum. Five matches of 50 records then take 4 writes.
Each request succeeds or fails alone. The SDKs batch by themselves, and only during a backlog:

| Condition of a client | A request waits for a full batch |
|---|---|
| No backlog | Not at all |
| 64 of its requests are unanswered | Up to 0.1 s |
| Within the last 2 s, its latest reply took 0.7 s while 8 were unanswered | Up to 2 s, or an eighth of its timeout |

Only consecutive requests with the same key and options share a batch. One that fails in a batch is repeated alone, and reports that result.

## Intake

The lease's feed announces a delegation in about 15 bytes, and the executor then reads its state. Meanwhile a client's open waits. [Placement](../../docs/internals/placement.md)
is paced to that reading:

| | Rule |
|---|---|
| Intake | An executor takes 16 MiB ahead of what it has loaded. Once it has measured its link, it takes about 1.6 s of that link, from 256 KiB to 64 MiB. |
| Small delegations | Those up to 32 KiB may exceed the intake by 1 MiB, so a burst of large ones leaves room for them. |
| `delegate`, `resume` | They go to another executor, or get `overloaded`, which the SDKs retry. |
| A drain | The executor moves only what the others can take, and serves the rest meanwhile. After 20 s it moves everything. |
| A move, a reassignment, a failover | Never refused for pacing |

## An executor's link

Delegations' state and checkpoints share a connection with the lease's blocks, credits and renewals. In each direction the executor keeps
only as many bytes unanswered as the link has recently carried in a target delay: 100 ms from the ledger, and 400 ms to it. A large commit
leaves in parts, which renewals and more urgent commits overtake: first those of revoked delegations and of those whose writers are silent,
the smallest first, and then final ones. Other small and large commits share the link equally. An executor whose link is the limit asks only
for the credit that it can upload. A commit's validity covers the round trip and its upload, and grows after an expiry. A module is read in
ranges of 1 to 16 KiB, sized to the link.

Seconds until every match had committed a transaction behind the limited link. No delegation of that executor reverted, and its lease always had at least 12 of its 15 blocks left.

| Load | Cause | 100 Mbit/s | 1 Gbit/s | No limit |
|---|---|---|---|---|
| 20,000 matches of 3.2 kB | Drain | 8.4 | 3.5 | 3.3 |
| | Resume after a kill, with its 6 s of expiry | 14.0 | 8.9 | 9.0 |
| | New delegations, which take 10 s of budget | 11.8 | 12.1 | 12.2 |
| 300 of 512 KiB | Drain | 14.0 | 4.8 | 4.3 |
| | Resume after a kill | 19.5 | 9.5 | 9.6 |
| | New delegations | 15.3 | 4.6 | 5.0 |
| 2,000 of 512 KiB | New delegations | 88.8 | 18.0 | 17.5 |

One run each through a proxy, on a shared 32-core machine with a load average of 45 to 75:
`scripts/test-full-size full_size`.

## Refusals

| Condition | Answer |
|---|---|
| A principal has 2 blocks of writes queued in one class | `overloaded`. Retry times are spread at the rate of the budget, over at most 5 s. |
| A class has 8 blocks of writes queued | `overloaded`, for the newest request of the principal with the longest queue |
| One round of checkpoints takes longer than `max_checkpoint_interval_s` | `overloaded` for new names, with a retry time of 5 s. Resumes are exempt. A delegation with a longer interval counts in proportion, until its checkpoint is due. |
| Every executor is at its [ceiling](../../docs/internals/placement.md#admission) | `overloaded` for new names, with a retry time of 1 s |
| No executor has capacity, or all are at their intake | `overloaded`, with a retry time of one block |
| The transaction fails when it is executed | Its error, once the block commits. It is not in the block and uses no budget, unless it [changed the state first](../../docs/internals/architecture.md), as a refund does. After half a block of failed writes, a principal's queue in that class waits for the next block. |
| The commit's lease has ended | `lease_ended`, at once |

An executor that does not use a credit gets credit for only one checkpoint per block until it commits again.
One that disconnects or misses two reports gets none.

## Limits of a client connection

| Resource | Limit | Beyond it |
|---|---|---|
| Pending transactions | 16,384 | `overloaded` |
| Pending queries | 2 MiB | `overloaded` |
| Wait for a read index or for `min_height` | 5 s | `unavailable` |
| Watches | 1,024 | `overloaded` |
| A watch's distance behind the node | 40 blocks | `gap` |
| Time in which a client accepts no byte of a response | 10 s | The node closes the connection. |
| Large responses being sent, on all connections | 512 MiB | `overloaded`, and the node closes the connection. |

Executors' connections run on their own threads, so no other client delays a renewal.
