# The Raft log and snapshot files

Full blocks add 8 MB a second, a snapshot has up to 2 GB, and a read must not wait for either.

## The log

Segments of 64 MiB are only appended to. An entry with an index that exists replaces it and all later ones,
and the hard state is a record in the same stream. So a write is one `fdatasync` of one file, and every prefix of the
stream is a log that the node once had.

That gives one rule for all damage: cut at the first bad checksum. A torn tail is the harmless case. Damage
further in leaves an old disk, which the restart rules assume on every start anyway, and the leader sends the
rest again. Telling the two apart would add nothing. A damaged snapshot stops the node, and the message says to
delete the data directory: removing the only local copy of the state is left to the operator.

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

Two precautions protect the log's syncs. Their gains were not measured separately. A snapshot is synced every
16 MiB instead of once, and the last close of a deleted file, which frees its blocks, runs on another thread.

## Measured

`cargo run --release -p leasehold-replication --example measure_latency -- 2048`: five voters in one process on one
disk, no TLS, a 3.3 MB entry per 400 ms, and a read index on a follower every 2 ms. It is one run, on 32 shared cores with
a load average of 40 to 46, before commits waited for the followers' execution.

| Phase | Duration | Commit, median / max | Read, median / p99 / max |
|---|---|---|---|
| Steady state | 8.0 s | 12.5 / 20.3 ms | 0.99 / 5.6 / 8.5 ms |
| The leader writes 2 GiB | 1.7 s | 17.0 / 35.1 ms | 1.21 / 6.8 / 12.8 ms |
| A wiped voter fetches it and recovers | 6.5 s | 24.0 / 31.9 ms | 0.98 / 7.4 / 12.0 ms |
