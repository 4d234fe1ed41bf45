# The store's limits at full size

## Problem

On [the store](record-store.md) with [prefetching](prefetching.md), 3 million records on a busy host missed most limits. Starts with hand-backs reached 295 to 610 a second, a restart after them took 19 to 26 s,
and an empty voter caught up at 8 to 19 MB/s. Nothing had run at 60 or 500 million records.

## The cost of a scattered key

A restart replays 40 to 80 blocks, so its time and the rate of starts have one cause. `day 3000000 30000 21.43 50 0.008` executes 560 starts and 560 hand-backs of 50 scattered keys per block.
Each row is one pair of concurrent runs on a host with a load of 35 to 100, in processor time, so differences below 10% mean little.

| Change | Before (ms) | After (ms) |
|---|---|---|
| A hash index for each sealed set, and for the cached locks (4 million records) | 262 | 203 |
| With it, the open block appends to a hash-indexed buffer, which the seal sorts once | 272 | 145 |
| A request's lookups overlap their cache misses; an empty permission prefix skips `memcmp` | 148 | 139 |
| All of them | 275 | 139 |

The wrong guess was that the sealed sets were the cost. After their index, a profile had 35% in the tree of the open block, which each key searched twice and in which each insertion shifted half a page.
The rest is now spread: 21% for the seal, 21% for the cleanup, and 25% for the lookups and locks of starts.

- The buffer has only records. Every block scans the stored tables, so those stay in the tree. A prefix claim first moves the buffer into the tree, and so costs what it did.
- A trial copies the buffer's index at its first change, which is 12 B for each key of the block.
- A cached lock takes about 66 B instead of 52.
- The tables' hash has a random seed, because clients choose the keys.

| Not built | Why |
|---|---|
| Deriving the old lock from the row, without a lookup | The state hash would depend on reconstructing each lock's bytes through additions and removals. |
| Sorting a block's hand-backs for the tree | An estimated 7%, since the rows are then read out of order. |
| Sorting a sealed set only for its first scan | The first listing would sort up to 100 sets. |
| A quota of time for the cleanup | Its work is part of a block's result. Each start already pays for its hand-back in units, and the two now cost about the same. |

A replay also read a block's keys and then executed it, in turn. A thread now reads those of the next block meanwhile. That was not measured by itself.

## An empty voter

It created a store from the import, and then either replaced it with a peer's or, in a chain's first GiB of log, replayed all of that log.

- A node that knows the chain to have started, and a replica, only hash the genesis. They load it if the log's first entry arrives.
  The hash stays, because peers compare it, and a node without one would compute it at its next start.
- Voters without archives drop the first entry at their first restart point, so the leader offers a state. An archive that has lost its disk needs the whole log, so with archives they keep it.
- A voter without its start marker, as on a new host, still loads the genesis first. Deferring it everywhere would add the hash's pass to each first start and restore.

## Deletions

A range read stops after 256 stored deletions, but the scan above it used to continue until it had found an entry. It now yields the last deleted key with that weight, so a listing ends its slice there.

A prefix claim cannot stop, since its result must not depend on a compaction. Refusing it would have been permanent, because nothing makes the store compact a range.
So each version of the store remembers the runs that a scan has passed over, and a merge shortens them. The claim's prefetch pays for the first scan.

## A slow follower

Only the leader's own store defers transactions. A follower now waits with its next block while a merge is running and its change sets exceed twice the leader's limit. It still stores entries and votes.
The wait counts as one for the store, so a node that wins an election meanwhile hands over. Three such followers stop the chain until one has merged, where they used to run out of memory.
Reporting the sizes to the leader would defer only clients' transactions in that case, and was not built.

## Results

[The sizing page](../docs/reference/quotas.md#measured) has the figures of a quiet 32-core machine, one run each. What it leaves out:

- An earlier run at 60 million records had 1,500 starts a second, 1,470 with hand-backs, and 341 cold. Its reads were at 42,000 and 10,000 per core-second, against 50,004 and 11,500 in the second.
  Between them the benchmark began to wait for the first scrub, and the readers stopped sharing one mutex. Their shares of the gain are unknown.
- That earlier run failed in the cold starts with hand-backs, when a request exceeded the default timeout of 30 s. The benchmark keeps 3,200 in flight, and now gives them 300 s. The longest direct write of the second run took 7.2 s.
- **Cold starts miss 700 a second on the cluster**, with 359, or 325 with hand-backs. Five voters read 90,000 keys a second from one disk there. One node alone read 75,000 a second in `day`,
  where a block of 560 took 373 ms to prefetch and 121 ms to execute. So the disk is probably the limit, but no cluster with a disk for each voter has run.
- **Cold reads miss 15,000 per core-second on the cluster.** The store alone gives 15,000 to 16,000, and the rest is the connection and the read index.
- At 500 million records a block of 560 starts and hand-backs took 115 to 142 ms, and 99 to 129 ms at 50 million. Its merge took 124 ms on average, on its own thread in a node.
- Those runs merged 2 GB of changes, so no compaction had reached the last level. The store wrote 28 MB/s at 1,400 starts a second, which is 4 MB/s at 190. The steady state at that size is not measured.
- `million-players` ran once on a contended host, and was cut off after 160 s of its final check, which reads all 60 million records from each of five nodes. So it has no verdict.
  Until then it had no violation. Samples of its progress had a lag of 17.6 and 17.7 s, against 18.2, and a p99 read of 46 to 135 ms, against 25. A voter had 5.0 GiB, against 6.
- The day of 200,000 matches ran for 26 hours at the full 190 ends a second, with one record per match, since 50 would take about five hours. The charged state stopped at 7.6 GiB after 24 hours.
  The process had 467 MiB at the start and 716 MiB after 24 hours. It then grew to 763 MiB, as the store did from 3.7 to 4.1 GiB, because deletions wait for their compaction. Where that ends was not reached.
- The day of 100,000 five-minute matches ran for 26 hours at its full 333 ends a second (`day 400000 100000 300 1 26`, on `87d9b86c`), within the default quotas. The charged state stopped at 13.0 GiB after 24 hours.
  The process had 398 MiB after one hour, 741 MiB after 24 and 819 MiB after 26, while the store grew from 6.8 to 8.0 GiB, so the run does not show where its growth ends. Once the retention ended, a block's cleanup prefetched for 20 ms.
