# The simulator: details at `87d9b86c`

Constants, internal orderings and past runs that [the manual](../../docs/internals/simulator.md) leaves out. The code takes precedence.

## A run

| The seed chooses | From |
|---|---|
| Executors | 1 to 20, on one host or up to one each; unlimited, or as small as 3 delegations and 8 kB; with or without checkpoint models; in up to three regions, with uneven load |
| Read replicas | 0 to 5 |
| The ledger | 15 to 2,000 writes per second, strict or not |
| Owners | With or without quotas at their usage, programs, and a stream of invalid requests of every kind |
| The environment | The network's latency, each clock's drift (up to 1% either way), and a subset of the faults with their rate |

| Phase | Lasts until |
|---|---|
| Faults | 150 blocks have committed. |
| Recovery, at most 45 s | Every ledger node has served a default read, every drain has ended, every timer has committed a tick, and every group has a standby if an executor has capacity for it. The owners keep their matches alive meanwhile. |
| Completion, at most 90 s | Every handle has closed with an outcome for each transaction, every client has finished a new match, every fee is earned or refunded, and no executor holds anything. |
| Shutdown, at most 10 s | Every executor has drained. |

| Target | Faults |
|---|---|
| Ledger nodes | Kill, pause of one or of a quorum, power loss on one, three or all (unsynced writes are lost or torn, before or after a merge), empty, old or corrupt disk on up to two, slow disk, leadership transfer, a divergent state |
| Between ledger nodes | Loss, delay, duplication, reordering, two-way and one-way partitions; into the leader, limited bandwidth, a short queue, or the loss of large packets |
| Executors | Kill with or without early expiry, pause, drain, cut from the ledger, from its leader, from clients or from the other executors, one-way and partial partitions, a ledger link of 8 to 300 kB/s, lost large packets, connections that close after 6 or 16 kB, credits of 0 writes, stale checkpoints sent again, wrong checksums in one delegation's checkpoints, failing compilations |
| Probes | Loss, delay, duplication, every partition, blocked UDP alone, and a false suspicion of one executor |
| Hosts | Power loss, pause and partition of all their executors |
| Clients | Kill, pause, cut from the ledger, from its leader or from the executors, links of 4 to 96 kB/s, congestion with retransmission timeouts, silently dropped connections |
| Connections | Delay, reset, stalls in one direction |

Clients move money and items between 40 accounts: in matches, through program calls, and directly. They join and displace each other,
subscribe, read, watch, revoke, resume, extend and close. Each transaction also increments a counter of its own, so
any state shows which transactions it includes, and how often. Matches add and release keys, own prefixes, have private and temporary records, take refundable fees and pay credits.
Some matches start in batches, beside members that conflict, repeat or are invalid. Some joins race a finish, or are declined. Ticks grow a record, and some programs trap.
Bursts of large delegations, which nobody plays, fill the executors' links.

The connections on a limited link take turns of one segment each. Within a connection, a message waits for all earlier ones.
A full queue costs a retransmission timeout, and a packet that is dropped for its size blocks its connection. `crates/sim/tests/links.rs` scripts long faults of these kinds under large checkpoints, and also requires progress. `revokes.rs` beside it scripts revokes under slow blocks and outages.

## Checks

| Property | Check |
|---|---|
| P1 | Each transaction has one outcome, which agrees with its counter on the ledger, then and later. A rollback's state agrees with those outcomes, and equals the reverted delegation's last checkpoint, which never changes, or one of its successor's. Otherwise it is exactly the snapshot that a successor's executor sent, and if that committed in flight, it lies between two of its checkpoints. |
| Snapshots | Every key and value that an executor shows an owner follows from the preceding checkpoint, the additions, and the transactions that the state marks. The order of puts and the skipped ticks are not known, so any possible one passes. |
| P2 | A transaction writes a delegated record only after a checkpoint has released or declined it. No lease, and no revoke that its executor has not seen, ends before the self-fence, and no executor applies anything afterwards. |
| P3 | Each read equals the committed state at its height, which is at least the height when it began. Watches skip nothing. |
| P4 | A silent executor's lease, and any reservation of its records, ends within 15 s of ledger availability. So does a revoke, and a delegation's stay on an executor that all its writers are cut from, while one of them reaches the ledger. A paused or detached writer does not count. Each election after the first adds its duration, up to 3 s, except to a lease or a revoke. Time with syncs of up to 500 ms, with 20% of the datagrams lost, or with a slow link, counts. |
| P5 | A lease reverts only after a kill, a pause of 3 s, or no route to the leader. Slow links and delays of up to 2.5 s each way are no failure. A revoked delegation reverts only after a fault of its executor, or if 10 of its 15 blocks pass without credits. |
| P6 | No delegation reverts while its standby has a live lease, and no revoked one after a fault of only one of its executors. One that has lost a healthy, connected partner reverts only by a failure that began later, and so does one whose primary handed over for lack of credit. A standby acknowledges nothing after its `Promote`, and a deposed primary answers no later read. Only a revert loses what a client has seen. Each sequence has one transaction and one state, also across a failover, and a read includes all that any client saw before it. |
| P8 | A mirror of the settled changes equals an anonymous listing in every unlocked record, and shows each delegation as of its last settlement. Only agreed blocks reach an archive. |
| Recordings | The entries replay to the checkpoints, and a committed one is lost only with every executor that held it. |
| Automatic revokes | None while any writer has a working path to the executor, however slow, or has had one for 20 blocks since a cut. A healthy executor's revoke counts as decided at most 3 blocks before it commits. No fault of a client excuses a revert. An executor requests one only after two slow blocks, and 1 s after the report and its revoke. |
| Reassignment | No other transaction takes a reserved record, no revoked delegation is reserved, and a reservation lapses in time. |
| Recovery | It has every transaction that a client saw, and the slots' counts. None follows a write, a final revoke or its timeout, none closes without a cause, and none times out while its holder is healthy. |
| Batches | Each member of a `DelegateBatch` has its own result, which agrees with the ledger. A refused one has no effect, and a repeated one starts nothing. |
| Life cycle | Only a program that traps ends its match. No tick is applied twice. |
| Upgrades | No migration runs twice, no program runs without its migration, the ledger names the program of the committed records, and every switch ends. |
| Presence | Events alternate. A disconnect has a cause at its holder, and never only a failover or the executor's partition. Every view becomes true in time, and the program's commits with its records. |
| Messages | Each reaches only its recipients, at most once, at one position among the updates. A failed call sends none, and P6 holds for what they reveal. |
| Refusals | The ledger refuses exactly the stale checkpoints and those with a wrong checksum. A healthy executor revokes a delegation after three consecutive refusals, and the other checks hold for the rest. |
| Fees | A fee is refunded in the block in which its join is declined, or its match ends without a finish or without the joiner. No other fee is. |
| Private and temporary records | An anonymous read hides exactly the private records of names without an outcome. An outcome deletes the temporary ones, and pays their remainder. |
| Regions | A group spans two only if its members allow that. |
| Conservation | After each block, every balance and item is what the included transactions imply. |
| Consensus | One leader per term, one entry per index, three synced copies before a commit, three synced hashes before a publication, equal published states, no divergence but an injected one, and a recovered voter has all that committed before it started. |
| Budget | Blocks are within the write limit, and a block time apart. |
| Liveness | Three connected, recovered voters commit a block within 8 s, unless a disk is slow or datagrams are lost. |

The drivers (files, TCP, TLS, HTTP) and the time that computation takes are not simulated. The
[fault suite](../../docs/reference/benchmarks.md) covers them on real processes.
