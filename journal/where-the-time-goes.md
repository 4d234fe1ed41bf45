# Where the time goes

The main job at full size: `live-game`, with 40,000 recorded matches, standbys, joins, 50,000 reads/s and four faults, on one quiet machine with 32 cores of an AMD EPYC.
It ran on `83ef051c`, with `node tests/profile/main.mjs target/release/leasehold live-game.toml`, alternating with `cc5a119c`. No run was on separate machines.

| p99 commit lag | Run 1 | Run 2 | Run 3 | Limit |
|---|---|---|---|---|
| `cc5a119c` | 2.54 s | 1.69 s | 1.86 s | |
| `83ef051c` | 2.02 s | 1.80 s | 1.58 s | 0.63 s |

The host withheld processor time in the first run of each. The two commits do not differ by more than their spread.

**The limit** is calculated. One checkpoint of every match fills the 800 writes of a block. Joins, starts and direct writes leave 706, so a round takes at least 0.45 s.
An idle system adds 0.18 s from a snapshot to its notice. The best run is at 2.5 times that limit. A typical tick took 0.85 s in it, and 90% took under 1.33 s.

## One block

Run 3. Times are milliseconds since the previous block's seal: the median block, and in parentheses the slowest 1%. With 8 executors and 5 voters, the node at 90% is the last one,
so the tail is the distance from half to last. A node was counted as last in each block.

| Phase | Nodes | Half are done | 90%, and the last | Without a shortage | Why the last was last |
|---|---|---|---|---|---|
| The credit arrives | Executors | 196 (331) | 197 (331) | About 20 | All wait for the previous block's commit. |
| Checkpoints are encoded | Executors | 334 (494) | 426 (589) | Before 400 | No fixed one: the most frequent was last in 26% of the blocks. Its loop is 86% busy, and the credit left it 200 ms. |
| The block is sealed | Leader | 521 (628) | 521 (628) | 400 | It executes what arrived before the seal time, and waits for cores. |
| It is executed | Followers | 667 (836) | 689 (879) | About 415 | No fixed one (36%). All wait for cores. |
| It is published | Voters | 684 (841) | 692 (879) | About 420 | The third execution. The sync has ended by then, or within 17 ms. |
| Clients are told | Executors | 692 (849) | 696 (853) | About 421 | No fixed one (23%) |

"Without a shortage" is from the same scenario with 300 matches, except the first two rows, which follow from it. A block had 27,900 checkpoints of about 103 B, and 16% of them
missed the block that their credit was for. The other runs had 24,800 and 25,700, with 33% and 18%. Their medians were at most 71 ms later.

## Computing, sending, disk and waiting

Shares of each thread's wall time in the measured window, from `/proc`, four times a second. Kernel time is mostly sockets. Restarted processes were not sampled.

| Threads | Count | Computing | Kernel | Disk | Waiting for a core | Waiting for input |
|---|---|---|---|---|---|---|
| Executor's event loop | 8 | 44% | 42% | 0% | 1% | 13% |
| Ledger's sequencer | 5 | 56% | 1% | 0% | 16% | 27% |
| Its decoding threads | 33 | 3% | 1% | 0% | **75%** | 21% |
| Its client threads | 38 | 3% | 3% | 0% | 9% | 85% |
| Its Raft thread | 5 | 4% | 7% | 0% | 18% | 71% |
| Its peer connections | 5 | 3% | 10% | 0% | 21% | 66% |
| Its disposal thread | 5 | 6% | 0% | 0% | 17% | 77% |
| `bench`: generators | 9 | 30% | 30% | 0% | 0% | 40% |
| `bench`: fault proxies | 6 | 9% | 76% | 0% | 1% | 14% |
| `bench`: checkers | 9 | 9% | 1% | 0% | 34% | 56% |

## What stands in the way

1. **The five ledger nodes are busy, on too few cores.** `bench` dedicates 23 cores to generators, executors and proxies. The ledger's threads and the checkers add up to 8.9 cores, on the other 9.
   The decoding threads have idle priority, and so get 1.3 cores while they wait for 25. The sequencer decodes nearly alone: 121 ms after the seal time on the leader, and then 146 ms on the followers.
2. **That delay feeds itself.** A block opens only after the previous commit, so the executors get 200 ms instead of 380, their commits are late, and more is left to execute after the seal.
3. **It is not a tail, and not the faults.** Half to last is 22 ms among the followers. The worst p99 of any 5 s was 1.3 to 1.9 s throughout run 3, before, during and between the faults.
4. **The proxies take 5.1 cores,** over half of what the whole ledger gets, only so that one executor can be isolated for 10 s.

So give each node less to do: decode and store a checkpoint in less time, and inject faults without relaying every packet. Bytes are the next bound: at 103 B, the 706 writes hold 70% of the matches.

## Giving the cores back

`live-game` with one fault and a window of 25 to 35 s, on 32 otherwise idle cores, with the records in the disk store. One run each. The first row had a warm-up of 60 s and a host that withheld 2.9 cores,
so it overstates the gain: the whole runs above are the fairer baseline. The others had 45 s, and the heap was still growing in their windows.

| Links to executors | Decoding threads | Fault | Checkpoints per block | Late | Median block: credit, seal, notice, ms | Lag p50, p99 | Lag p99 of single seconds |
|---|---|---|---|---|---|---|---|
| Proxies | Idle | Isolation | 17,200 | 80% | 313, 672, 966 | 1.84, 3.01 s | |
| Direct | Idle | Kill | 30,500 | 5.5% | 97, 461, 544 | 0.65, 1.23 s | 1.06 to 1.18 s |
| Direct | Niceness 10 | Kill | 35,800 | 4.3% | 91, 403, 487 | No report | 0.95, 1.20 s |
| [Socket filters](socket-filters.md) | Niceness 10 | Isolation | 30,800 | 9.6% | 110, 418, 530 | 0.66, 1.74 s | 0.96 to 1.38 s |

**Priority.** At niceness 10 the decoding threads got 3.9 cores instead of 2.0, and the ledger stored 89,000 checkpoints a second instead of 66,000. The seal is no longer postponed in the median block.
The price is that a sequencer waits for a core in 17% of its time instead of 5%, and that the p99 read of single seconds was 12 to 39 ms instead of 8 to 10 ms. The idle priority
also let the threads use the executors' dedicated cores, which are 96% busy, so that placement is gone with it. On a machine of its own a node has idle cores, and either priority gets them.

**A wrong guess.** Three runs with filters did not end within 220 s, and the filters were suspected. A run without them stalled too, in the final comparison of all records, and only after the
nodes' first merge into the store. Those builds lacked the pinning of ingested tables' filters ([record store](record-store.md)).

## Less time per checkpoint

Not achieved. In a profile with niceness 10, a node spent about 16 µs on a checkpoint: 9 in `decode_delta`, 3 in `memmove`, and the rest in many small functions. The same decoding takes 5.4 µs alone.
The runs below have no fault, a warm-up of 52 s and a window of 20 s, one each.

| Trial | Result |
|---|---|
| Prefetching the base and the result 512 or 1,024 B ahead of each record, instead of all at once (not kept) | 5.6 and 5.5 µs against 5.4, the best of two runs of `measure_traces --test-count 60000`. Scattered records decode as fast as cached ones, so misses are not the cause. Shared physical cores may be. |
| The sequencer repeats unfinished inputs from the end, and the workers stop there | A test shows that a resumed worker no longer repeats its chunk. In a run, 15.5 µs against 15.6 in an earlier one, which is noise. The run without it had a contended host, and 1.38 s. |
| That, with seven workers | Lag 1.07 s, direct write 0.74 s, join 1.21 s, leave 0.80 s. The median block had 35,800 checkpoints, and was sealed after 420 ms. |
| That, with three workers (not kept) | 1.09, 0.70, 1.38 and 0.84 s; 35,300 checkpoints after 444 ms. The sequencer waited less for a core, 11% against 19%, and decoded more. |
| Three workers and seven generators instead of nine | Shows nothing: the host withheld 2.6 cores. 1.77 s. |

What remains, from the run with seven workers:

1. **A tenth of the matches skip each block.** The 719 writes hold 35,800 checkpoints of 82 B. Those matches have 0.8 s, plus 0.06 to 0.08 s from the last snapshots to the seal, plus the next item.
2. **A notice follows the seal by 120 ms.** Half of the followers have executed the block after 58 ms, and the last after 110 ms. The commit waits for that one, for the sake of its reads. The next credits wait for the commit.
3. **The 15 shared cores are nearly full.** Blocks take 7.1, reads 2.9, Raft and its connections 1.4, and the checkers 1.0.

## The result

Whole runs of `live-game` on `684f7b16`, in this order, on 32 otherwise idle cores. All three are valid and fail only the limits in bold. No older commit ran in between.

| Seconds that the host withheld | Lag p99 (1.0 s) | Join (1.25 s) | Direct write (0.7 s) | Leave (1.0 s) | Ack p99 | Checkpoints per block | Late | Median block: credit, seal, notice, ms |
|---|---|---|---|---|---|---|---|---|
| 80 | **1.38 s** | **1.78 s** | **0.81 s** | **1.22 s** | 44 ms | 31,100 of 93 B | 16% | 145, 463, 596 |
| 24 | **1.10 s** | **1.48 s** | 0.66 s | 0.94 s | 11 ms | 34,600 of 84 B | 9% | 119, 424, 545 |
| 16 | **1.03 s** | **1.41 s** | 0.63 s | 0.93 s | 10 ms | 35,400 of 82 B | 8% | 102, 408, 509 |

The lag was 1.58 to 2.02 s on `83ef051c`. Most of the gain is the harness's, which no longer takes the ledger's cores. In the median block the last executor ends its encoding 10 to 28 ms after the seal,
and the event loops that were never restarted are 94% busy. Without faults, 0.2% of the checkpoints were late.

## With patterns and fewer threads

`6c1335b9` has [patterns](record-patterns.md), the [limit on credits](execution-limit.md) and [fewer threads](worker-threads.md). These whole runs were in this order, on 32 otherwise idle cores. All are valid,
and fail only the limits in bold. No older commit ran in between: `cc5a119c` had 1.69 to 2.54 s in the first table. The last changes were measured only together.

| Scenario | Seconds that the host withheld | Lag p99 | Join | Direct write | Leave | Checkpoints per block | Median block: credit, seal, notice, ms | Other misses |
|---|---|---|---|---|---|---|---|---|
| `live-game` | 10 | 0.93 s | 1.08 s | 0.52 s | 0.79 s | 38,100 of 73 B | 37, 400, 425 | |
| `trace-struct` | 61 | **0.92 s** | | 0.54 s | | 36,500 of 75 B | 66, 401, 452 | **Ack 5.4 ms** |
| `live-game` | 35 | **1.06 s** | 1.20 s | 0.61 s | 0.83 s | 34,100 of 79 B | 84, 401, 473 | |
| `live-game` | 1 | 0.86 s | 1.04 s | 0.51 s | 0.79 s | 38,800 of 73 B | 34, 400, 421 | **Longest pause 1.37 s** |
| `trace-100k` | 1 | **2.42 s** | | 0.57 s | | 3,520 of 172 B | 237, 400, 410 | |
| `peak-joins` | 2 | 6.16 s | **1.25 s** | **0.70 s** | 0.40 s | 2,870 of 808 B | 227, 400, 550 | |

On a quiet host, all 40,000 matches are in every block between the faults, a block commits 12 to 15 ms after its seal, and the p99 lag is 0.7 s. What remains:

1. **Processor time has little margin.** The lag follows the time that the host withheld. The sequencers run or wait for a core in 70 to 75% of their time, and a ledger node still spends about 13 µs on a checkpoint.
   Once a block is late, the limit on credits makes matches skip. Not tried: three cores of its own for each voter, and seven generators instead of nine.
2. **`trace-100k` lacks bytes.** Its 146 writes need 5.7 blocks for a round. Five blocks would need 149 B per checkpoint, and a held-out delta of 20 ticks alone has 163 B.
3. **In `peak-joins` the followers execute for 125 to 150 ms after the seal,** and a join pays that twice. Blocks without models get no previews. Which part of the block takes that time was not profiled.
4. **The pause of 1.37 s** was not traced. That run had the least contention.

## The runs for 0.2.0

One run each, on 32 otherwise idle cores, between `87d9b86c` and `64237026`. All are valid unless a row says otherwise, and none had a violation.

| Scenario | p99 lag: `cc5a119c`, now | The five voters' cores: `cc5a119c`, now | p99 read: `cc5a119c`, now |
|---|---|---|---|
| `peak-hot` | 3.277, 3.277 s | 5.64, 4.33 | 6.7, 7.5 ms |
| `storm` | 3.654, 3.654 s | 6.02, 4.46 | 6.5, 7.4 ms |
| `trace-struct`, on two machines | 0.741, 0.717 s | 12.9, 11.2 | 7.3, 9.2 ms |

The [baseline](baseline.md) was not run again.

| `live-game` on | Seconds withheld | Lag | Join | Direct write | Longest pause | Ack |
|---|---|---|---|---|---|---|
| `87d9b86c` | 7 | 0.950 s | 1.147 s | 0.55 s | 0.62 s | 12 ms |
| `e0a840d9`, with the previews below | 31 | **1.098 s** | **1.319 s** | 0.68 s | 0.68 s | 25 ms |
| `64237026` | 23 | **1.057 s** | **1.286 s** | 0.68 s | 0.74 s | 18 ms |
| `64237026` | 14 | 0.881 s | 1.065 s | 0.51 s | 0.64 s | 14 ms |

Nothing was changed for its margin. In the first run the sequencers ran for 65% of their time, the decoding threads waited for a core for 46%, and the event loops were 94% busy. The pause of 1.37 s did not recur.

| Change | Before | After |
|---|---|---|
| Commits that change keys get previews, at 256 B per key. The leader then sends those bytes twice. A follower's profile was flat, mostly lookups in the store, so there was no hot spot to fix. | `peak-joins`: commit 148 ms after the seal, join 1.262 s, direct write 0.70 s | 28 ms, 1.155 s, 0.58 s |
| Spectators' threads count toward dedicated cores | `spectators`: ack 4.9 ms, and the executors waited for a core in 17% of their time | 1.9 ms |
| A sharded run gives four cores to its generators and executors | `tournament-final`: invalid, ack 44 ms, delivery 117 ms | Valid, 3.8 ms, 176 ms |
| Instead, relays and spectators at idle priority on all cores (not kept) | | Valid, 5.0 ms, 377 ms |
| The generator scans interrupted matches in slices | `million-players`: 22 to 34 ms late during the fault | A run of one such thread was still 12 to 25 ms late, so the scan was not the main cause |
| A generator thread per 20,000 matches: ten instead of four | Invalid, with a p99 delay of 6.0 ms and a read of 16.8 ms | Passed, with 0.55 and 8.8 ms. The lag is 17.43 s in both. |
| The final comparison keeps eight reads in flight | Cut off after 160 s, on a contended host | About 130 s with four threads and 155 s with ten, with the hand-backs. Its own gain is not measured. |
| 15 generator threads instead of 12 for 500,000 reads a second | Invalid, read 23.9 ms | Valid, 20.0 ms, lag 3.29 s |

Only the first row changes the product; the others stop measuring the harness.
The two runs of `spectators` each missed one download: 815 B/s for a watcher against 800, and then 2,520 B/s for a spectator against 2,500. The other figures were 1,988 and 745 B/s.
