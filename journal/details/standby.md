# Standbys: details at `87d9b86c`

Constants, internal orderings and past runs that [the manual](../../docs/reference/standby.md) leaves out. The code takes precedence.

## What happens when

| Event | Result | Transactions wait |
|---|---|---|
| The primary is killed | The standby sees its connection reset, and the next block promotes it. | Until that block commits |
| The primary is paused, or cut off from everything | The same, after 250 ms of silence | 250 ms longer |
| The primary is cut off from the ledger only | It keeps serving. Five blocks before its lease would expire, the standby takes over. | Until the next block commits |
| One of the two sends but does not receive, or has lost all other executors | The other one continues the group. | As after silence |
| The primary is cut off from its clients only | The clients tell the standby, with a key that the primary gave them. If no writer of the group answers the primary's probe, the standby takes over. | About 0.6 s, and then a block |
| One delegation's writers are cut off from the primary, and others of its group are not | The owner or a player [reports it](../../docs/reference/connections.md#an-unreachable-executor), and that delegation moves. | About 4.6 s |
| The primary cannot commit a revoked delegation in time, and the ledger is not overloaded | The standby takes over and sends the final checkpoint. | Until the next block commits |
| The standby fails | The primary has the ledger detach it, and copies the delegations to another executor. | As for the primary |
| The standby is drained | It keeps acknowledging until another executor has replaced it, or is detached if there is none. | Not at all |
| The standby is in the primary's zone, on its host or in another region, and a better executor becomes usable | That one replaces it, usually within 4 s. | Not at all |
| The primary is drained, or the ledger rebalances | The two [switch](../../docs/reference/standby.md#planned-switches) their roles. | A few round trips |
| The link between them is slow | The standby stays. Writers get `overloaded`, which the SDKs retry. A handle refuses new transactions beyond a backlog of about 2 s, and programs miss ticks. | About 0.4 s each |
| The two cannot reach each other | Both ask the ledger, and the first request wins. Of only two executors, that is the primary if its writers reach it. | As for the primary |
| One fails during a ledger election or outage | The change waits for the ledger. | Until the ledger is back |
| The standby cannot apply the stream | It is detached. If the primary fails first, that group reverts, and the standby's other delegations continue. | As for the primary |
| Both fail, or lose the ledger | The records revert when the leases expire. If the last primary registers again within 8 s, it [recovers](../../docs/reference/delegations.md#recovery) every transaction. | Until then |

After a failover the delegation is unprotected until it has been copied again. [Performance](../../docs/performance.md) has the measured times.

## How it works

The delegations with the same primary and standby form a *group*. A primary has two, up to four with 64 members each, and up to eight with
10% of utilization each, so that a failover spreads its load over several executors. The ledger records each group's *epoch*, primary and standby, and changes them only by
a compare-and-swap on the epoch.

The primary connects to the standby's client port, with TLS if that is configured, and proves its lease's key. It sends
the state of each member, and then every entry of their logs. No acknowledgement, update, read, rejection or checkpoint
leaves the primary until the standby has acknowledged what precedes it. So each answer takes one more round trip
between the two executors.

An executor that receives nothing cannot tell whose fault that is. So it asks for a change only after a quorum of the ledger has answered a
ping that it sent during the silence, and a voter has echoed 1,600 bytes. One that has lost its only peer waits 75 to 150 ms more, unless it is a primary that its writers reach, and one that has lost several hosts a block.

A standby that asks for its promotion stops acknowledging for good, which silences the primary, and serves only once its
feed shows the promotion. It reads the last committed checkpoints from the ledger meanwhile.

## Planned switches

A primary gives a group away by exchanging roles with its standby, one group at a time. Both continue until the ledger has recorded that. The old primary then
sends its last entries, keeps its state as the replica, and tells the clients, which have connected meanwhile. Nothing is copied, and the group stays protected.

To reach another executor, the primary first makes that one the standby. It copies the group while the old standby still protects it, and one change replaces that.
A drain [moves](../../docs/internals/executor.md#shutdown) the delegations of a group that has no standby, or that has not switched after 16 s.

## Limits

| Limit | Value |
|---|---|
| Silence | 250 ms. After delays that ended, twice the longest of the last seconds, up to 1 s. The round trip counts as such a delay, and the first one after an attachment or a switch is not counted as silence. |
| Round trip to the standby | Below 2 s |
| Bandwidth | Every write set is sent once more. Writers are slowed from a backlog of 0.4 s, so that a slow link keeps its standby. One that is 2 s behind nevertheless is detached. |
| Copies | They keep about 50 ms of the link in flight, and one member while a live stream is congested. |
| Replicas on one executor | Its `capacity_bytes` again, beside its own delegations. Beyond it, unfinished copies and then the largest groups leave until the rest fits. |
| Another attempt on an executor that failed | After 1 s, doubling up to 16 s |
| Silence of a connection attempt or a copy | 1 s, doubling with each failure up to 4 s |

Executors must be able to reach each other's `advertised_address`. A connection leaves from the IP address in `listen`.

## Metrics

| Metric of `leasehold_executor_` | Meaning |
|---|---|
| `protected_delegations`, `unprotected_delegations` | Of this executor's delegations that asked for a standby, those with and without one |
| `replica_delegations`, `replica_bytes` | What this executor stands by for |
| `promotions_total`, `switches_total` | Groups that it took over after a failure, and in a planned switch |
| `standby_detachments_total` | Times that it gave up on a group's standby |
