# Settled changes and the archive

The ledger forgot a change after 40 blocks, and a restore lost everything since the last backup. [The consumers](feed-consumers.md) have their own entry.

## The settled view

A locked record's settled value is in no state, because checkpoints have replaced it, and neither is a record that a checkpoint deleted under a prefix. So `compute_changes` takes the previous view as a trait.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which keys to compare | Those of the effect log's writes, and all keys and prefixes of each lineage that settles | The watches' index: it also sorts every periodic checkpoint. |
| The old value | The parent state's, unless the key was locked. A new lock, or an unlock of a present record, needs no old value. | Reading the archive for every key: a revert of 5,000 matches would make 250,000 seeks before its consumers get it. |
| When a lineage settles | When it locks or unlocks, or its count of additions, pending deposits or named keys differs between the two states | A flag in each operation that must settle: the next operation would lack it. |
| A join | It settles. The mirror of a lineage then equals one listing, which a checker can compare exactly. | The added keys alone: also consistent, but no read ever showed that combination. |
| An absent locked key | It is not in the view, as it is not in a listing. | A prefix locks any number of them. |

The check (`sim/src/checker/changes.rs`) uses only queries. It runs on every block of the simulator and of the state machine's tests, which also have restores and random private prefixes.
400 seeds passed, with every cause but `private`, which only those tests reach. Four injected bugs each fail within the first four seeds.

## Two archives must agree

Two histories that start at different heights differ in their locked records, and later in the deletions that they report. A consumer holds only a height, so it could not notice.
The first plan was to let an archive without history start one whenever its peer did not answer. Instead it waits, and only the first of archives that all lack history starts one.

- **The view of a copy moves.** A peer at its retention drops its oldest height every block. Pages from successive heights would need changes that the peer has dropped, so the copy restarts with a margin that doubles.
- **Voters poll the archives' status** for the stored log index. A field in the replicas' Raft responses would reach only the leader, and every voter can become one.
- **A restarted voter forgot the log before its restart point**, so a rolling restart dropped what a stopped archive needed. It now keeps it if it has archives.
- **The sequencer of an archive waits for the archiver**, through a queue of 8 blocks. Taking the blocks from the published view would skip some in a replay, which can publish more than 40 at once.

## The files

Changes by height are in segments with a checksum for each chunk of 16 KiB, so expiry is an unlink, and a page inside a large block reads only its chunks. The index is one fjall keyspace of key and descending height.

| Option | Why not |
|---|---|
| A pinned state for a consumer without a height | It ends with its node, holds the record store's files, and has the checkpoints' values. |
| An index in each segment | A key's history would search 600 segments after a week, and the view would merge them. |
| Expiring a change by deleting the one before it | It needs a seek on each level. At an estimated 0.4 ms on a cold disk, 4,200 changes a second exceed one thread. The oldest view therefore has height 0, and expiry is two blind writes. |
| A compaction filter | It cannot know that a deletion hides no entry in another table. |
| Ingestion, as in the record store | A batch for each block makes a table for each block. |

fjall's first worker spins while a second one compacts, and its write stalls never end once a worker has failed. So the index has one worker, a compaction thread and its own stall.

For a backup of a past height the command executes the blocks, and not the archive, which would need a second state and would be silent for minutes.

The first version of the power-loss case also passed without the archive's syncs: ext4 writes a file that was truncated to zero when it is closed, and no run lasted until a restart point.

## Measurements

One run each, on 32 cores at a load average of 60 to 105, with the files in memory. No disk was measured.

`measure_history DIRECTORY CHANGES 3000000 KEY_BYTES VALUE_BYTES`, on one thread:

| | 10 million changes of 20 B and 64 B | 100 million of 7 B and 0 B |
|---|---|---|
| Records of the first view, per second | 1,170,000 | 1,480,000 |
| Stored changes per second, which bounds a copy | 155,000 | 180,000 |
| A key's history, up to 1,000 changes: median; p99 | 0.04 ms; 1.2 ms | 0.09 ms; 1.3 ms |
| Changes by height, per second | 2,390,000 | 1,840,000 |
| Records of the view, per second | 296,000 | 49,000 |
| Expired changes per second | 125,000 | 162,000 |
| Log; index | 1.0 GB; 1.5 GiB | 2.0 GiB; 3.2 GiB |

The view passes over each key's retained changes, 33 in the second run. A table of each key's last change would remove that cost, and double the index's writes.

Those runs had one index block for each table. With keys of 250 B it exceeded what fjall caches, and a key's history took 3.6 ms at the median. Partitioned index blocks brought that to 0.02 ms.
The first column's history then took 0.06 and 1.9 ms, at a load average of 140.

`marketplace` with 4,000 matches whose lifetimes are a tenth, so with the full rate of changes, and with 2,000 reverts during `stop_feed`: no violation, `feed_lag_p99_s` 0.18 and `feed_catch_up_s` 0.71.
