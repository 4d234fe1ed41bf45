# Keeping disk reads off a block's path

## Problem

On [the store](record-store.md), a lookup takes about 15 µs from the page cache and 60 µs from disk, and a lock looks its key up twice. Without prefetching, 750 starts took 425 ms even when warm.
The work meter counts processor time, and so saw no wait. A read also blocked a thread of the client runtime.

## Design

| Part | Choice | Rejected |
|---|---|---|
| Cache | Single entries, in 256 shards with two generations. Each entry has the first version of the store for which it holds, so all versions share one cache. | A policy such as S3-FIFO, which may evict a prefetched entry before its first use. Emptying the cache at a merge. |
| Locks | The cache never evicts one, and a merge writes them through. After a start, each block loads 16,384. | An index in the restart point: 400 MB more per snapshot, and a second copy that results would depend on. |
| Transactions | One enters its queue at once, and is skipped until its prefetches have ended. | Prefetching before the queue reorders a client's writes, and reads for transactions that the queue then refuses. |
| Followers | A preview has the keys of queued transactions. A block whose preview was lost, or that is replayed, first loads its keys on up to 32 threads. | |
| Cleanup and payments | Each node runs the deferred work of the next two blocks on a copy. | A list of what each task reads, which would drift from the tasks. |
| Clients' reads | `block_in_place` around the store, or around the whole turn after one that read. | Deferring each kind of query, listing and watch in the session. A connection's own later reads do wait. |
| Bound | 40,000 loaded entries per block, of which one flow gets 30,000. A read that the block had to wait for counts 32 times. | 15,000, the first plan. The store cannot tell the page cache from the disk, and 1,400 starts a second need 28,000. On a cold disk the prefetches are the limit. |

The check is in the state machine's tests: it executes each block of the random economy again on an empty cache, and fails if the block waits for one entry.
The first list of keys failed it in 203 blocks, through the refunds of an abandoned conflict, the summary of a successor's origin, and the remainder behind a deposit.

## What failed

- **fjall pins no filter and no index of an ingested table**, whatever its policy, and its cache refuses a block above a 128th of its size. After the first merge, each lookup read and checksummed such a block.
  A benchmark without merges showed nothing, and shrinking fjall's cache made it worse. The store now opens a second, pinned handle for each such table. With 560 starts and hand-backs per block, that cut the prefetch from 522 to 180 ms, and the execution from 406 to 248 ms, in one run each.
- Two batches on one version gave two versions one number in the cache. No real store accepts that, but the model test's does.
- A restart took 16 to 26 s right after a burst of short matches, which had not made a snapshot due. The threshold now follows the size of the rows, from 24 MiB.
  That gave 19 and 20 s: the restart point is still 40 to 80 blocks old, and each took a quarter of a second to replay. It also doubles the rows that 100,000 five-minute matches write, to about 14 MB/s.

## Results

Single runs on a host with a load of 100 to 160 on 32 cores, so they are upper bounds on the times. Records have keys of 20 B and values of 64 B, and a match has 50 scattered ones.

| `day`, one node with 20 million records | |
|---|---|
| Import | 12 s, in 52 MiB |
| Execution of 560 starts, of a quota of 90 ms | 70 to 88 ms, with no uncached read |
| With 560 hand-backs too | 248 ms |
| Reads per core-second: of live matches; from the store; cold | 190,000; 67,000; 20,000 |
| Writes at 333 starts a second, over 3 minutes | 6.5 MB/s to the store, and 13.6 MB/s of rows |
| Loading a restart point of 50,000 matches, cold | 0.5 s |
| Streaming a backup: cold; warm | 175 MB/s; 219 MB/s |

A day of 10,000 five-minute matches of 5 records, which is a tenth of the target's ends, ran for 27 simulated hours. The charged state grew to 1.5 GiB in 24 hours and then stayed, with 17 MiB of it in memory.
The process had 140 MiB after one hour, and 188 to 214 MiB from hour 20 on. No block waited for an entry. The cleanup's prefetch took about 3 ms per block, on its own thread in a node.

| `leasehold-large-state`, five voters with 3 million records, three runs | Warm | Cold |
|---|---|---|
| Reads per core-second: of live matches; others | 98,000 to 103,000; 42,000 to 49,000 | 16,000 to 20,000 |
| Starts per second, each with its hand-back | 405 to 610 | 295 to 395 |
| Restart right after those | | 19 to 26 s |
| Catch-up of an empty voter, which imported and replayed the log | 14 to 23 s | 26 to 33 s |
| Backup | 42 to 90 MB/s | 64 to 108 MB/s |
| Restore of all five at once | 59 to 70 MB/s | |

[Later changes](large-states.md) replace these figures. Those blocks took 0.4 to 0.8 s of wall time to execute, and a direct write up to 7 s. A hand-back costs twice as much as a start, nearly all in cache misses in the change sets, and no quota meters it.

An unsorted import of 12 million records took `init` 10 s and 302 MiB.
