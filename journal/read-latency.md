# Reads while blocks execute

The baseline missed one limit of `peak-hot`: a read p99 of 16.4 ms against 15 ms. A follower takes about 20 ms to execute a full block,
and a quorum stores it sooner. Every read in between waits, since its read index already includes the block.

| Change | Commit | Evidence |
|---|---|---|
| The leader holds acknowledgements until the current followers have executed the block | `3f68c5a` | Median time from the end of a follower's execution to the commit: 0.2 ms before, which means that reads were waiting, and 8.6 ms after. The leader's commit took 13 ms longer. |
| Freed memory is kept | `211f6e2` | Not measured alone. Zeroing fresh pages was over half of the execution threads' samples while the heap grew. |
| Snapshots half as often, and staggered | `4c097ce` | Not measured alone. All five nodes had written one at the same moment every 17 s. |
| These three | | Read p99 14.3 ms |
| One wake-up of the Raft thread per batch of reads | `4c8cd36` | A follower's CPU use fell from 1.17 to 0.95 cores, together with the next change. |
| Three execution threads instead of eight | `c9353af` | A block took 18 ms (p90 22 ms), against 19 ms (p90 40 ms) with eight. |
| All five, with the hold's limit raised from 50 to 80 ms | `6d87dc3` | Read p99 11.7 ms, with TLS on |

Each figure is from one run. The first row is from a shared machine at a fifth of the budget, the others from a dedicated 32-core machine.
In three later alternating runs the baseline had 12.6 to 17.6 ms and the result 10.9 to 11.3 ms, so the single run at 14.3 ms is within the
baseline's range. [commit-lag.md](commit-lag.md#each-change-by-itself) undoes each change by itself.

## Wrong guesses

- The hold was expected to remove the tail by itself, but the first three changes left it at 14.3 ms. The likely rest was CPU: all five nodes
  execute a block at the same moment, and 32 threads left no core for the ten or so wake-ups of a read.
- `nice` was expected to isolate a benchmark on a shared machine. With scheduler autogroups it has no effect between terminals.
- Serving a read from the previous block if the new one does not touch its keys was rejected without a trial: the answer's height
  would be below one that the reader may already have seen.

## Headroom

At 100,000 matches the whole benchmark uses about 25 of 32 cores, 13 of them in the generator, so the tails follow the time for which
the host withholds the virtual CPUs.

| Run | CPU time withheld | p99 lag | Read p99 | Applied p99 | Generator's p99 delay |
|---|---|---|---|---|---|
| `a846c37`, 30 s | 43 s | 8.41 s | 18.7 ms | 6.2 ms | 2.6 ms, invalid |
| `46c45cc`, 15 s | 728 s | 8.46 s | 70 ms | 25 ms | 8.5 ms, invalid |
| `6d87dc3`, the whole file | 128 s | 8.42 s | 18.8 ms | 7.3 ms | 3.0 ms, invalid |
| `6d87dc3`, `headroom-restarts`, 40 s | 47 s | 8.42 s | 14.3 ms | 4.6 ms | 1.8 ms |

[busy-cores.md](busy-cores.md) found that the guest's scheduler mattered more than the host. A trial with two execution threads and four client threads fell on a machine that withheld 753 s, and says nothing.

In the last two runs a node used at most 4.4 GiB of memory and 4.9 GiB of disk. A killed follower served again 11.8 s after its restart,
from genesis and the whole log, and a wiped one after 12.9 s. The p99 block interval was 402 ms meanwhile.
