# The record map: change sets above a store

## Problem

The record map was one copy-on-write tree ([the state](ledger-state.md)). Locking a key copied its leaf and branches, the hand-back copied them again, and 40 blocks retained
both. The benchmarks gave each match adjacent keys, which share two leaves. With scattered keys a start copied 200 KB. The leader gives one principal 90 ms per block, so
about 300 matches started per second, where the budget allows 2,000. The tree also has to fit in memory, and every snapshot rewrites it. The aim is 500 million records on 32 GiB.

[Open work](open-work.md#the-record-store-on-disk) has what remains.

## The layers

`ledger-state/src/store/layered` has the changes of the open block, one immutable change set for each recent block, and a `RecordStore` with the rest.
The digest is the same sum over entries, so no hash and no format changed.

- **A merge changes no contents.** It writes the oldest set to the store, and swaps the list of sets of every live version that has that set. Older versions keep their base.
  So consensus does not know of it. A store in memory, which only tests have now, is merged by the block that finds a set 48 blocks old. The results below are of that store.
- **Pages are still copied**, by the merge. But they are freed after two blocks instead of 40, and off the block's path. A change counts as its old entry and 256 B against the copy quota.
- **Reads own their page** by a reference count, and copy no value.
- **Filters.** Each set has a Bloom filter, and 16 sets share another. They also hold each key's prefixes that end with a slash, so a claim of `player/7/` skips the sets too.
- **Listings** are still charged for the pages that they keep alive. The merge happens later, so each version keeps a sample of 512 changed keys.

Rejected without building them:

| Option | Why not |
|---|---|
| States keep their base, and only new ones get the merged one | The 40 retained states then retain the copied pages as before, without a quota. |
| Merging 40 sets at once in memory | It copies up to the whole map at once. |
| Changing the base in place, with undo sets | Reads would take a lock that a merge holds. |
| Merging on the idle-priority pool | On a busy host it starves, and the sequencer does all of the work unmetered. |

### Results

`cargo bench --bench state -- 10000000 20000 [scattered]`, before and after, three pairs of concurrent runs. The host had a load of 100 to 150 on 32 cores, so blocks are in
processor time, and only differences above 20% mean anything. Reads follow 40 blocks at 1,400 starts and hand-backs a second, so the sets are large.

| Medians of each run | Adjacent, before | After | Scattered, before | After |
|---|---|---|---|---|
| 750 starts (ms) | 71, 34, 37 | 53, 34, 37 | 416, 588, 787 | 116, 153, 182 |
| So starts per second in 90 ms per block | above 2,000 | above 2,000 | 410, 290, 210 | 1,450, 1,110, 930 |
| 560 starts and 560 hand-backs (ms) | 49, 49, 67 | 55, 57, 68 | 320, 266, 328 | 255, 188, 230 |
| Their merge, on its own thread (ms) | | 18, 17, 22 | | 135, 101, 131 |
| Resident memory after them (GB) | 2.6 | 2.5 | 13.0 | 3.9 |
| 5,000 checkpoints (ms) | 16, 14, 15 | 16, 15, 17 | 20, 19, 24 | 16, 17, 21 |
| Read of 1 key of a live match (µs) | 3.7, 3.2, 3.9 | 3.4, 3.4, 4.4 | 3.3, 3.0, 3.8 | 4.9, 3.9, 4.3 |
| Of its 50 keys (µs) | 6.5, 5.9, 7.8 | 7.2, 9.3, 7.4 | 6.8, 6.5, 8.4 | 8.7, 8.0, 8.8 |
| Of 50 other keys (µs) | 7.3, 7.3, 8.4 | 8.4, 11, 10 | 128, 110, 126 | 84, 64, 90 |
| Listing of 1,000 records (µs) | 117, 103, 128 | 323, 321, 426 | 209, 190, 252 | 666, 515, 494 |
| Writing a snapshot (s) | 0.6 | 1.0 | 0.7 | 1.7 |

Two more pairs with adjacent keys gave 4.0 and 4.4 µs against
4.3 and 3.8 µs for one key of a live match, and 8.3 and 7.3 against 8.5 and 6.9 for all 50. The target of 1,400 scattered starts a second was met in one run of three, and is unmeasured on a quiet host.

On real processes, 3,500 scattered matches of 10 s over 3 million records, so 350 starts a second, had no violation through a killed leader, a wiped follower and a killed executor (one run).
`million-players` has not run. 300 simulator seeds pass, and the first ones detect `merge-omits-deletions`.

| Change, one run each | Before | After |
|---|---|---|
| Keys that differ in their last byte share a cache line of a filter; no atomic `or`; a lookup first tries the entry after the previous one. 560 adjacent starts and hand-backs, against the old tree | 1.26 times | 1.04 times |
| The same: read of 50 adjacent keys | 1.7 times | 1.15 times |
| Searching the base for all keys of a request in lockstep, so that the cache misses overlap. 750 scattered starts | 225 ms | 160 ms |
| Loading eight keys of each node before a single search | | No gain, removed |

The wrong guess was that the copies were nearly all of the cost. Without them a scattered key still took 6 µs, of which 2.4 µs were cache misses in the base.

What it costs: a listing seeks in each set that has its prefix, and the merge adds about 0.35 µs per adjacent change and 2.2 µs per scattered one to a node's processor time.
A prefix claim also passes over the unmerged deletions under its prefix, which only the leader's time quota bounds.

## fjall against RocksDB

20 million records with keys of 20 B and values of 73 B, no compression, a cache of 64 MiB, 4 cores. Then 80 synced batches of 500,000 uniformly random keys, so twice the data, each followed by a wait for
compaction. The write figures are those of the last three quarters. One run each, of fjall 3.1.14 and a prebuilt RocksDB 11.8.1, on the same busy host. *Ingested* batches are written as sorted tables, without the journal.

| | fjall, batch | fjall, ingested | RocksDB, batch | RocksDB, ingested |
|---|---|---|---|---|
| Written per key (B) | 731 to 781 | 615 to 643 | 442 to 566 | 532 to 541 |
| Processor time per key (µs) | 7.2 to 7.5 | 3.5 to 4.2 | 2.8 to 3.8 | 2.8 to 2.9 |
| Batch: median; worst (s) | 0.39; 0.62 | 0.17; 0.34 | 0.37; 2 | 0.11; 0.25 |
| Peak disk per record (B) | 168 | 143 | 128 | 111 |
| Anonymous memory (MiB) | 390 | 126 | 362 | 160 |
| Reads per core-second, from the page cache | 84,000 | 113,000 | 54,000 | 78,000 |
| The same, cold | 15,000 | 24,000 | 31,000 | 17,000 |
| Cold open (s) | 0.06 | 0.08 | 2.0 | 0.07 |

**fjall, with ingestion.** RocksDB writes 15% less and takes a quarter less time to write, which does not pay for an estimated 40 CPU minutes in every first build. Both meet 50,000 and 15,000 reads per core.
200,000 matches change 19,000 keys a second with their locks, which is 12 MB/s at this size, against a limit of 40. 500 million records need one or two more levels: that is an estimated 25 to 35 MB/s, so measure it first.

`crates/store` is that implementation. The height is the last key of each batch. Traps in fjall, from its source and from the tests:

- A worker does one compaction step for each ingestion, however many are due. After a failure it only logs and exits, and ingestion continues. So the store has no worker, and compacts before each batch.
- It does not verify the checksum of its list of tables: a flipped bit aborted the process. The store verifies it first. After that, a flip in each byte of a small store gave either the right entries or a corruption error.
- It deletes a keyspace whose `current` file is missing, and treats a directory without `version` as new.
- A snapshot keeps every later table too, so a slow transfer would fill the disk at the rate of the compactions. The store pins the tables of one version instead, and reads them through `lsm-tree`.
- These fixes use undocumented methods, so the version is pinned.

The state benchmark on it, with 10 million scattered records in the page cache and no prefetching, one run: 750 starts took 425 ms, a read of a live match 6 µs, and of another record 8 µs.
Creating the store ran at 270 MB per core-second, and a scan at 225. So without prefetching the disk brings the old limit back, even when it is warm.

## Ended matches

Names, used names, outcomes, their index by owner, archived delegations and their two kinds of cleanup task are in the same layers, under the first bytes `f8` to `fd`, which no UTF-8 key has. One batch covers them all.
Each keeps its digest and count over its keys without that byte, so no hash changed. `latest_numbers` stayed in memory, because each read of a lock needs it.

They are queues, and a queue's head in a log-structured store is behind all of its tombstones. So:

- The totals have the first due height of each kind of task, and a block takes all its due tasks in one scan from there. Outcomes are scanned from the last dropped cursor.
- A range read has an end. Without one, filling a page at the tail of one table would pass over the dead head of the next.
- The removal of retired names remembers its last key, outside the hash.
- A restore would rewrite the due heights of 60 million tasks in one change set. It adds to an offset instead, and reads them once for the new digest.

Sequential keys would also have filled the cache line of a filter that their common stem selects, so the stem now includes the upper half of the last byte.

## The import

A sorted file streams into the store in one pass. At the first key that descends, that attempt is dropped, and the file goes through an external merge sort with runs of 256 MiB, which are import files themselves.
A first pass to learn the order would have doubled the usual case. The sort is 140 lines on the existing reader, and no library was tried.

## Nodes on the store

### The restart point

fjall has no checkpoints, so the store has one height, and the rest of the state (the *rows*) must be stored to match it.

| Option | |
|---|---|
| Two files of rows, of which the store's height selects one | The first design, and not built. The batch is then the commit point, beside the rename that consensus orders with the log. A start must choose before it opens the log, a file must survive a declined snapshot, and a fetched state races with a merge into the store that it replaces. |
| The rows also have the unmerged changes, as a redo log | Chosen. The rename of `snapshot` stays the only commit point, and the log's code does not change. It writes each changed key once more, where the store's compactions write it about six times. |

The invariant is that **the store is never ahead of the durable restart point**. The rows name their store by a random ID, and the range of its heights that they accept. Their changes are idempotent within it, so a start repeats the merge without asking whether it happened.
A store outside that range is corrupt. A transfer and a migration fill a new directory, and the same rename switches to it. An earlier release's snapshot stays in place until then, and no snapshot is written before version 6 is active.

A snapshot is also due after 400 change sets or 24 to 256 MiB of them, by the size of the rows. The log's size alone would let a quiet chain collect a day of sets, and a block of 20 B per key can change 64 KB per key.

The simulator restarts before and after merges, and scrubs each loaded state. `rows-omit-deletions` is its injected bug.

### Transfers

The sender streams its state of 40 blocks ago, as it did for a diverged peer. Keeping the restart point's state instead would retain a second version of every delegation. Unlike for a divergence it need not be confirmed, because that may need the receiver.
The stream is the rows and then the store's raw pages. The receiver copies the rows without decoding them, so it still frees its own state before it loads the other.

The plan was to resume at a key, because two streams of one state differ in their page boundaries. Keeping the stream itself alive on a thread, with its last 32 MiB, needs no knowledge of keys in `replication`, and also survives a new restart point.
Both ends sum the pages' digests. A sender with a wrong record therefore repairs itself, where a receiver used to find out at its next start.

### What the tests found

- A start without a snapshot loaded the import again. That needs space for its sort, and failed `storage/failed-install-leaves-disk-full`. The store now keeps the rows of its genesis as a cache.
- Creating a store takes about 45 syncs. An empty one is therefore created by its first merge, or a start on a slow disk would wait for all of them.
- `storage/power-loss-in-record-store` copies an ext4 image before each sync: 282 copies in one run, of a creation, merges, a compaction, a transfer and a migration. All loaded and replayed. Without the syncs of the store the case fails.

### Results

Five voters with 8 million imported records of 64 B, on tmpfs, in one run on 32 cores at a load of 80. A store has 678 MiB, and a backup 734 MiB.

| | Time (s) | Peak memory (MiB) |
|---|---|---|
| First start, with the import | 7.2 | 199 |
| Restart until ready, before and after the first snapshot | 0.29; 0.26 | 97 |
| Scrub, at its limit of 100 MB/s | 8.1 | |
| Empty voter until ready | 9.9: 3.9 for the import, and 5.8 for the transfer | 559 |
| Backup with its verification | 5.3 | 226, in the command |

So a transfer and a backup exceed 100 MB/s, but a whole catch-up does not, because of the import. Neither a cold disk nor the effect of a compaction on the log's syncs has been measured.

The scrub is weaker than the check that it replaces in one way: a node serves between its start and the scrub's end. Checksums cover that time, except for a value that was already wrong in the node's memory, and which it had served before the restart too.
