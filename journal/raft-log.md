# The Raft log and snapshot files

Full blocks add 8 MB a second, a snapshot has up to 2 GB, and a read must not wait for either.

## The log

Segments of 64 MiB are only appended to. An entry with an index that exists replaces it and all later ones,
and the hard state is a record in the same stream. So a write is one `fdatasync` of one file, and every prefix of the
stream is a log that the node once had.

A crash can tear only the end of the last segment, which is cut at its first bad checksum unless a synced record follows. That leaves an old disk, which
the restart rules assume on every start anyway. Other damage is under "Damaged files" below.

Consensus starts from the restart point and does not count older entries, so at first only its next compaction, 1 GiB later, removed their
segments. A node that always restarted sooner never removed one. The start now removes them, since no peer could be sent them.

A failed write or sync is never retried or acknowledged. On a running cluster with one node on a 200 KiB tmpfs, that
node exited with `0000000000000000.log: No space left on device`. With more space it cut its torn record and reached
its peers' state hash. It did the same after four bytes in the middle of the log were overwritten.

Holding the whole log in memory would be simplest, but is 1 GiB of an 8 GiB limit. Memory has each entry's term and
size, and the contents of the last 64 MiB. Replay and lagging followers go through one asynchronous load path, which
the simulator also runs, with a cache of 0 bytes in a third of its starts. Delivery to the application has a window of
16 MiB, so a fast network cannot fill memory behind a slow replay.

## Snapshots

The follower pulls. The leader only names its restart point, and the follower copies it on a connection of its own.
A snapshot is committed state, so it is valid whoever leads when it arrives, and the leader keeps no transfer state
that an election or a lost message could leave behind. Entries before the restart point stay until the log has 1 GiB, so
that a follower that fetched the previous snapshot can usually continue from it.

A node that restored a snapshot kept serving its old state until the new one was loaded. It now frees the old one first, and reports `recovering`
meanwhile: it is too far behind for a default read anyway. With 5 million imported records of 64 bytes, a paused follower fell behind its peers'
logs and was resumed (one run each, `VmHWM`):

| Resident memory (MiB) | Before the restore | Peak | 15 s later |
|---|---|---|---|
| Both states | 584 | 1,160 | 1,148 |
| Old state freed first | 587 | 692 | 660 |

The first row, scaled to the 4.4 GiB of `headroom`, would have been up to twice that. The restore was not measured at that size.

Two precautions protect the log's syncs. Their gains were not measured separately. A snapshot is synced every
16 MiB instead of once, and the last close of a deleted file, which frees its blocks, runs on another thread.

## Damaged files

At first a damaged snapshot stopped the node until an operator deleted its data directory, and damage in an older segment silently deleted the
later ones.

| Option | Verdict |
|---|---|
| Start as an empty disk | Safe for two voters. If one cause damages all five, five empty disks agree on genesis, and the chain silently starts again. |
| A damaged voter answers no poll | One damaged file after a power loss keeps the ledger down, and that is the likely case. |
| It answers with the position that its log had | If only it held that uncommitted entry, no log ever reaches the minimum. |
| It answers as damaged, and a round needs three intact voters | Chosen. Three voters include a member of every quorum. |

The mark is the `quarantine` directory, so it survives the restarts that an operator will try first. It ends with the first write after the log
has reached the minimum. At first, damage inside the last segment was not marked: a power loss can store a later unsynced page without an earlier one, which
looks the same, and three false marks would keep the ledger down. So one flipped bit could cut up to 64 MiB of confirmed entries from a voter that still counted as intact.

| Evidence that an invalid record had been synced | Verdict |
|---|---|
| A valid record follows it | Wrong after a power loss, as above. |
| A later hard state's commit index covers it | Wrong: a follower learns of a commit before its own sync. |
| A marker record in the log after each sync | A damaged length hides the record boundaries, and a search could match a client's value. |
| A separate file, `sync-mark`, names the last synced record | Chosen. The log's format is unchanged, and older builds ignore the file. |

The file is overwritten and synced after each sync of the log. [Bug 111](bugs/bug-111-stale-sync-mark-hides-corruption.md) has the rules, and what replaces it on a slow disk.
The bytes that are cut stay in `cut-tail`.

## Measured

`cargo run --release -p leasehold-replication --example measure_latency -- 2048`: five voters in one process on one
disk, no TLS, a 3.3 MB entry per 400 ms, and a read index on a follower every 2 ms. It is one run, on 32 shared cores with
a load average of 40 to 46, before commits waited for the followers' execution.

| Phase | Duration | Commit, median / max | Read, median / p99 / max |
|---|---|---|---|
| Steady state | 8.0 s | 12.5 / 20.3 ms | 0.99 / 5.6 / 8.5 ms |
| The leader writes 2 GiB | 1.7 s | 17.0 / 35.1 ms | 1.21 / 6.8 / 12.8 ms |
| A wiped voter fetches it and recovers | 6.5 s | 24.0 / 31.9 ms | 0.98 / 7.4 / 12.0 ms |
