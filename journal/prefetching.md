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
  A benchmark without merges showed nothing, and shrinking fjall's cache made it worse. The store now opens a second, pinned handle for each such table. With 560 starts and hand-backs per block, that cut the prefetch from 522 to 180 ms, and the execution from 406 to 248 ms.
- Two batches on one version gave two versions one number in the cache. No real store accepts that, but the model test's does.
- A restart took 16 to 26 s after 20,000 short matches, because 120 MB of changes had not made a snapshot due. The threshold now follows the size of the rows, from 24 MiB.
