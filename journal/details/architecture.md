# Architecture: details at `87d9b86c`

Constants, internal orderings and past runs that [the manual](../../docs/internals/architecture.md) leaves out. The code takes precedence.

## Glossary

| Term | Meaning |
|---|---|
| Height, sequence | A block's position in the chain; the number of transactions that a delegation and its predecessors have applied |
| Voter, replica | One of the five ledger nodes that form Raft; a node that only follows them. A standby's copy of a delegation is a replica too. |
| State hash; divergence, dispute | A digest of the state, and of the receipts and feed events of all blocks so far; a node's having another one than three voters; the lack of three equal ones |
| Principal, owner, handle | A named set of keys with permissions; the one that created a delegation; an SDK's object for one lineage |
| Write | The unit of the ledger's budget. A *direct write* is a transaction on undelegated records. |
| Lease | One executor process's registration. It expires unless it is renewed. |
| Self-fence | The time on an executor's own clock at which it stops applying, before its lease can expire |
| Feed | One lease's events, block by block. The *outcome feed* is something else: how each name ended. |
| Grant | The state with which a delegation starts. The feed announces it, and the executor loads it. |
| Successor, lineage | The delegation that continues another under the same name; all delegations of one name |
| Log entry, write set | One step of a delegation on its executor; the puts, patches and deletes that it amounts to |
| Key table | The keys of a delegation at one sequence, each with an ID that is not reused |
| Slot, holder, slot epoch | A writer's numbered sequence of transactions; the handle that has it open; one holder's part of it |
| Checkpoint; snapshot | One delegation's change since its last committed state; a ledger node's whole state, or the file with all of it but the record store. On the executor's protocol, a snapshot is a delegation's applied state. |
| Commit; `committed`; Raft commit | The transaction that carries checkpoints and renews a lease; the notice that a checkpoint is final; an entry's reaching a quorum |
| Bundle | Consecutive commits of different leases, which are [charged as one transaction](../../docs/internals/scheduling.md#bundles) |
| Watermark | A delegation's last committed checkpoint. In a benchmark history, the start of the oldest open request. |
| Outcome | How a name ended: finished, timed out or abandoned. A transaction's outcome is committed, rolled back or rejected. |
| Demand, write credit | An executor's uncommitted work; the writes that the leader gives it for one block. A plain *credit* is a [payment](../../docs/reference/payments.md). |
| Allowance | The bytes by which one principal's delegations may grow on one lease |
| Group, epoch, term | The delegations with one primary and [standby](../../docs/reference/standby.md); the count of its changes; the epoch that installed its primary |
| Revert, rollback, recovery | The end of a delegation without a final checkpoint; the loss of the transactions after its last one; their late commit under a number that the ledger *offers* |
| Refuse, reject | A server refuses a request. An executor rejects a transaction, which then has no effect. |

## The path of a checkpoint

1. After each block, every executor reports its *demand*: the cost of its uncommitted changes, by age.
2. Shortly before the seal, the leader executes the queued client transactions within their classes'
   shares. It hands out the rest of the block as *credits*, oldest work first.
3. An executor with a credit snapshots its most overdue delegations, encodes their differences from the
   last checkpoint, and fills each write. Checkpoints do not queue: overload stretches the intervals.
4. The leader executes the commits as they arrive. If models make that slow, it previews them to the other nodes, which
   do the same (`ledger-core/src/preview.rs`). It then seals the block. Each node executes it on a copy of the state while it is written to the
   log, and publishes that copy when three voters have the block on disk and three have computed and synced the same state hash.
5. The lease's *feed* tells the executor, which tells its clients `committed`.

An executor that cannot reach the leader takes its feed from a follower, which forwards its demand and commits and returns its
credits. A large commit is one *upload* on both hops: parts with a transaction ID and an offset, answered by the received offset. The leader confirms each part, so flow control covers the whole path.
Voters keep 2 MiB of parts per lease and copy slow uploads to each other, so an upload survives elections and new routes (`ledger-core/src/upload_*.rs`). A late renewal goes through every voter. `ledger-core/src/forwarding.rs` has that, and `relay.rs` beside it the relay for a client that cannot reach the leader.

## One answer

Execution is deterministic, and a bug that breaks this costs only time.

1. Each node reports its state hash after each entry to the leader, which announces the hash that three voters share (`consensus/src/agreement.rs`).
   The voters sync it to `published-digest`, beside the sync of their logs, and the leader announces when three have.
2. A node publishes a height only after that, and a leader builds only on such a state (`ledger-core/src/unpublished.rs`). The next block records
   the hash, which confirms the height for a node that replays the log or lags. A replay must also reproduce the hashes in `published-digest`.
3. A node with another hash has *diverged*. It hands over the leadership, serves nothing, and keeps storing entries and voting. It loads a voter's state from
   40 blocks ago, and executes its own log from there.
4. A committed block is never withdrawn. A transaction that fails in it, because its leader had diverged, is charged and has no effect. Its sender may submit it again.
5. Without three equal hashes the chain waits. [Operations](../../docs/guides/operations.md#nodes-that-disagree) has the alerts.

## Invariants

| Invariant | Why | Where |
|---|---|---|
| Seals are at least 400 ms apart, also across leaders, and a transaction arrives before its block's seal. | An executor converts a lease's remaining blocks into a time on its own clock, and stops applying before it. | `ledger-core/src/leader.rs`, `executor/src/engine/ledger/lease.rs` |
| Block height is the state machine's only clock. The leader expires a lease before its height only when a TTL has passed on some voter's monotonic clock since its last commit arrived or was published. | Nodes agree, and the self-fence has passed. | `ledger-state`, `ledger-core/src/builder/expiries.rs`, `liveness` |
| A commit extends the lease from the last block that the executor had processed. A renewal may name a published block up to 9 later, and moves the self-fence only once the feed shows it. | A delayed renewal gains nothing, a feed has time to catch up, and an executor that missed a revoke cannot outlast its deadline. | `ledger-state/src/execute/commit.rs` |
| Delegation numbers and lease IDs are never reused. A checkpoint names its delegation and its base sequence. | A late or repeated commit changes nothing. | `ledger-state/src/execute/checkpoint.rs` |
| A delegation has one checkpoint in flight, and only the feed resolves it. | The executor always knows the base of the next delta. | `executor/src/engine/checkpoints/commits.rs` |
| After three consecutive refusals of a delegation's checkpoints, its executor revokes it. After 54 it gives up the lease. | A delegation commits or ends, even if its executor's base is wrong. | `executor/src/engine/checkpoints/refusals.rs` |
| The loop that applies transactions also renews the lease. | A busy executor keeps its lease. A stuck one loses it. | `executor/src/engine` |
| A delegation whose checkpoints make no progress while renewals do is handed over after 12 blocks, and revoked after 150. One whose state does not arrive is revoked. | Each delegation commits or ends, independently of the others. | `executor/src/engine/revokes.rs` |
| Every size limit is checked before `applied`, and the largest delegation fits a block. | Applied state can always be committed. | `protocol/src/budget.rs`, `machine/src/transition.rs` |
| A key's lock names a delegation, whose row holds the values. | A revert or a resume costs the same for 1 record and for 1,024. | `ledger-state` |
| A feed block has no record state. Grants and commits travel in parts, within windows that are bounded by delay. | Bulk data never delays a height or a renewal. | `executor/src/engine/ledger/flow_window.rs` and `timers.rs`, `ledger-state/src/intake.rs` |
| Only the block builder refuses growth, and an executor stays within its allowance. | Checkpoints, reverts, deletes and hand-backs are never refused. | `ledger-state/src/allowances.rs` |
| Every change of a delegation's machine is a log entry, and no output precedes the standby's acknowledgement of it. | A promoted standby has everything that a client saw. | `machine`, `executor/src/engine` |
| A group changes only by a compare-and-swap on its epoch, and a checkpoint of an earlier term is refused. | A delegation has one primary. | `ledger-state/src/execute/group.rs` |
| An open that may fence a holder completes only after a checkpoint has its holder's rank. | No successor admits the fenced holder. | `executor/src/engine/requests/opening.rs` |
| A checkpoint has a program's migration exactly if it has the result of that upgrade. | A successor or a standby knows whether to run it. | `ledger-state/src/execute/upgrades.rs`, `executor/src/engine/programs/upgrades.rs` |
| Only an executor decides presence, and a new one leaves every slot undecided. Each receiver keeps its own view. | Events alternate, and a failover disconnects nobody. | `executor/src/engine/clients/presence.rs` |
| A key is unlocked only by the checkpoint that commits its release. | A read shows one whole checkpoint with its keys, and a revert undoes a release. | `machine/src/delegation/keys.rs` |
| A block makes a bounded number of uncharged payments, and a write or a lock first makes the queued ones of its records. | A credit precedes its target's next write or lock, and never fails a finish or delays a block. | `ledger-state/src/execute/settlement.rs` |
| A client never revokes by itself. It reports, and only an executor that hears no writer hands back. | A slow or broken link costs no state. | `executor/src/engine/unreachable.rs` |
| Only a revoke's last step waits for a slow block. | Its times add up to P4's 15 s. | `protocol/src/revoke_budget.rs` |
| Only an automatic revoke can be withdrawn, and its delegation applies nothing until the feed shows that. | A revoke's deadline is safe whatever becomes of the withdrawal. | `executor/src/engine/withdrawals.rs` |
| A restore continues each counter in a range of its own. | No height, cursor, delegation number or version is issued twice. | `ledger-state/src/generation.rs` |
| A block's results depend only on its parent state and its transactions: not on refusals, batches or caches. | The leader, which also sees refused transactions, computes what its followers do. | `ledger-state/src/execute`, and its test `determinism.rs` |
| Migrating a state and replaying released blocks commute. | Nodes that upgrade at different heights reach one state hash. | `ledger-state/src/snapshot/migration` |
| Published state is immutable and shares memory with its successor. | Reads take no lock, and a snapshot stalls nothing. | `ledger-state/src/store` |
| A block's changes of records are one change set above a shared store. A merge into the store changes no state's contents. | A lock copies no page. | `ledger-state/src/store/layered` |
| A restart point names its store, and has the changes that the store may lack. They are merged only once it is durable. | One rename commits a snapshot, a transfer or a migration, and no power loss looks like corruption. | `ledger-state/src/snapshot/rows.rs`, `ledger/src/stores.rs` |
| The leader measures the time and the copied bytes of each client transaction, and an executor spends credit on the bytes that a checkpoint copies. | No workload stretches the blocks, or makes the retained states outgrow the memory. | `ledger-core/src/builder/work_meter.rs`, `ledger-state/src/copy_quotas.rs` |
| A failed transaction is not in a block, unless it changed the state first, as a refund does, and its refusal waits for that block's commit. | Failures use no budget, and a deposed leader refuses nothing wrongly. | `ledger-core/src/builder` |
| A node serves a loaded state only once it has confirmed it. Blocks before version 4 record no hash, so only their last state is compared. | A fork from before an upgrade is repaired, and not served. | `ledger-core/src/unpublished.rs` |
| Modules and models are validated before they are queued, by the node that received them. | No request delays a block, and a new validator changes no logged block. | `ledger/src/validator.rs` |
| A node that starts assumes that its disk is old, until its peers prove otherwise. | A lost or restored disk cannot vote away a committed block. | `consensus/src/recovery.rs` |
| Without a leader, a restarted voter needs three voters that have found no corruption in their files. | Corruption that has one cause cannot silently shorten the chain. | `consensus/src/recovery.rs`, `replication/src/storage/quarantine.rs` |
| Only silence ends a term or an election. A node reports a running sync, for up to 5 s or twice its previous one, and the arrival of a large message. | Slow disks and links delay the chain, but do not stop it. | `consensus/src/election.rs`, `stall.rs` |
| A leader steps down after 3 s in which no quorum works on its uncommitted entries, and hands over after 3 s in which only its own disk has synced nothing. | One voter's disk or path does not stop four others. | `consensus/src/stall.rs` |
| A large append goes only to a peer whose log precedes it, and at most 8 are unanswered. | A slow link carries each entry once. | `consensus/src/peers.rs` |
| A node frees its state before it loads a peer's snapshot. | A restore needs no more memory than a start. | `ledger-core/src/sequencer.rs` |
| A snapshot becomes the restart point only 40 blocks after its height. | A restarted node can replay the feed of every live lease. | `ledger-core/src/sequencer.rs` |
| A relay opens a spectator only on an open channel, and without one keeps it only while the ledger shows that nothing is live. | No relay hides what another could show, and an executor's death moves nobody. | `relay/src/hub/freshness.rs` |
| An archive starts a history only from the chain's first state, or as the first of archives that all lack one. | Locked records depend on the start, and every archive must serve the same changes. | `archive/src/copying.rs` |
| An archive's node waits for its archiver, and never publishes 40 blocks beyond its synced changes. | A restart replays what a crash has lost. | `archive/src/archiver.rs` |
| A recording's chunk leaves an executor only once the standby has its entries. | One delegation never has two entries with one index, so archives merge chunks in any order. | `executor/src/engine/recordings` |
| Checkpoints carry each writer slot's count and epochs. | A client classifies every transaction from the ledger alone, even one that was never acknowledged. | `protocol/src/delegation.rs` |
| A holder that closes with every transaction answered gives its slot epoch to the next one. | Short-lived clients do not exhaust the epochs. | `machine/src/slots.rs`, `client-core/src/handle/mod.rs` |

## Formats

| Format | Kind | Version | Since | Defined in |
|---|---|---|---|---|
| Log segments and snapshot files | disk | 1 | `8bea98c` | `replication/src/files.rs` |
| The state in a snapshot, and a backup | disk | 4 from block version 6 on, and 3 before; migrated from 1 and 2 | 0.2.0 | `ledger-state/src/snapshot` |
| The rows of a restart point, and a transfer; the record store | disk, wire; disk | 1; 1 | 0.2.0 | `ledger-state/src/snapshot/rows.rs`; `store` |
| Blocks | disk, wire | 6, and 2 to 5 in old logs | 0.2.0 | `protocol/src/block.rs` |
| Transactions, with their checkpoints | disk, wire | 5, which includes 3 and 4; 1 or 2 in old logs | 0.2.0 | `protocol/src/transaction` |
| An archive's `history` and `blocks` | disk | 1 | 0.2.0 | `archive/src/files.rs` |
| An archive's `recordings`, and their copying | disk, wire | 1 | 0.2.0 | `archive/src/recordings/store.rs` |
| The genesis import | disk | 1 | `a0e8f48` | `protocol/src/import.rs` |
| Host list, genesis, node configuration, profiles | disk | 1 | `69ed047` | `config/src/loader.rs` |
| Key files | disk | none | `69ed047` | `config/src/keys.rs` |
| `first-state-hash` in a data directory, which is replaced if it is missing or corrupt, and migrated if it has no version | disk | 2, which reads 1 | `e3e8d11` | `ledger/src/first_state.rs` |
| `published-digest` in a data directory, which is replaced if it is missing or corrupt | disk | 2, which reads 1 | 0.1.0 | `ledger/src/published_digest.rs` |
| `liveness` in a data directory, which is replaced if it is missing or corrupt | disk | 1 | 0.2.0 | `ledger/src/liveness_file.rs` |
| `active-version` in a data directory, which is replaced if it is missing or corrupt | disk | none | 0.2.0 | `ledger/src/active_version.rs` |
| `sync-mark` in a data directory, which is replaced if it is missing or corrupt | disk | 1 | `520ad76` | `replication/src/storage/sync_mark.rs` |
| `tail-copy` in a data directory, which a start applies and removes | disk | 1 | 0.1.0 | `replication/src/storage/tail_copy.rs` |
| `last-principals.toml` in a data directory, which is replaced if it is missing or corrupt | disk | 1 | 0.1.0 | `config/src/last_principals.rs` |
| An executor's lease file; `principal-log.toml` | disk | 1; 3, which includes 1 and 2 | `e5ac581`; 0.1.0 | `executor/src/server/lease_file.rs`; `deployment` |
| Client histories, which include versions 1 and 2; partial reports | disk | 3; 4, which reads 3 | 0.1.0; 0.2.0 | `bench/src/history.rs`; `bench/src/distributed.rs` |
| Client, executor and relay connections | wire | 5 | 0.2.0 | `protocol/src/wire/mod.rs` |
| Tokens | wire | 5, and reads 2 to 4 | 0.2.0 | `protocol/src/token.rs` |
| Peer connections | wire | 6 | 0.2.0 | `replication/src/handshake.rs` |
| Checkpoint models and their deltas | disk, wire | 2, and reads 1 | 0.2.0 | `model/src/model.rs` |
| The ABI of programs | module | 1 | `601306f` | [Programs](../../docs/guides/programs.md#abi-version-1) |
| The HTTP API | wire | `/v1` | `13ec971` | `api` |

## Relation to ephemeral rollups

Leasehold adopts the model of MagicBlock's ephemeral rollups: a lock on the base layer, a fast executor
that owns the locked state, commits back, commit-and-undelegate, differences instead of whole values,
actions that run with the delegation, and scoped session keys (here, tokens).

| | Ephemeral rollups | Leasehold |
|---|---|---|
| Unit of delegation | One account | Up to 1,024 records, locked and committed atomically |
| Expiry | None. A forced return takes about an hour per account. | One lease per executor. All its records return within seconds. |
| Failover | None | A standby takes over without a rollback. |
| Fencing | A commit counter that restarts with each delegation | Delegation numbers that are never reused |
| Commits | On request, queued in order | Scheduled by the ledger's credits. The newest state replaces older state. |
| Payout | An action after the commit, which may fail separately | Credits that commit with the final checkpoint |
| Execution | Arbitrary programs | WebAssembly programs, or fixed operations |
| Trust | Fraud proofs are in development | Executors and ledger nodes may fail, but do not lie |

## Crates

File names below are relative to `crates/`. A change usually passes through these, in this order:

| Subject | Types, in `protocol` | Ledger | Executor | SDK, in `client-core` |
|---|---|---|---|---|
| Standbys and `reassign` | `group.rs` | `ledger-state/src/execute/group.rs`, `reassignment.rs` | `executor/src/engine/standby` consumes the log | `executors/standbys.rs` |
| Recovery | `recovery.rs` | `ledger-state/src/execute/recovery.rs` | `executor/src/engine/recovery.rs` | `handle/recoverable.rs` |
| Keys that enter and leave | `key_table.rs` | `ledger-state/src/execute/additions.rs`, `prefixes.rs` | `machine/src/delegation/keys.rs` | `state.rs` |
| Payments | `transaction` | `ledger-state/src/payments`, `execute/settlement.rs` | The finishing log entry | `transaction.rs` |
| Checkpoint bytes | `checkpoint` | `ledger-state/src/execute/models.rs` | `executor/src/engine/state/committed.rs` | none |
| Programs | `program.rs` | `module` validates | `runtime` produces a write set | A call is a transaction |
