# Every match in every block

At 40,000 recorded matches the p99 commit lag was 1.38 s, with a fifth of the budget unused. The aim was 0.8 s. The [result](#the-result) is 0.77 to 0.82 s.

## One block, and its limits

A tick waits for its match's snapshot, at most a block time. The snapshot waits for the seal, and the block for its commit. So if every match is in every block, the lag is
400 ms, plus the executor's encoding window, plus the time from the seal to the notice. A match that misses a block adds 400 ms, and its next checkpoint is larger.

| Means of three runs of `trace-struct`, per block | Before, with the faster codec | After |
|---|---|---|
| The leader, opening the block | 31 to 43 ms | 1 ms |
| The leader, after the seal time | 68 to 69 ms | 4 to 17 ms |
| A follower, after it has the block | 127 to 132 ms | 4 to 16 ms |
| Writes that missed their seal | 176 to 232 | 0 |
| Checkpoints | 26,400 to 31,800 | 31,400 to 34,200 |
| Commit lag p99, each run | 1.37, 1.09, 1.15 s | 1.03, 0.97, 0.93 s |
| Ack p99 | 7.8, 7.4, 7.6 ms | 6.6, 5.2, 5.7 ms |
| Read p99 | 15.9, 12.7, 13.8 ms | 13.1, 10.4, 11.1 ms |
| Direct write p99 | 0.66, 0.63, 0.63 s | 0.59, 0.42, 0.44 s |

The runs alternated on 32 otherwise idle cores, with a window of 28 s. All six are invalid, because the generator's p99 scheduling delay was 2.4 to 3.4 ms. "After" lacks the last change below.

| Limit | Need | Supply |
|---|---|---|
| Writes | 745 to 770: a checkpoint of 4 ticks takes 76 to 79 B with its header, measured on 3,000 matches | About 753 |
| An executor's time | About 120 ms to encode 4,000 checkpoints between its transactions | From the commit to the next seal: 370 ms |
| A ledger node's time | 11 µs to decode a checkpoint under load, and 4 µs of copying | 3 threads, or 8 when it is behind |

The prototype's 63 B of delta is 67 to 70 B on a live cluster. So all matches fit only if nothing is wasted, and each one that misses a block makes the next larger.

## The changes

They were timed together, not one by one: runs on the shared machine varied from 1.4 to 3.2 s for one binary. The evidence for each is the step that it shortens.

| Change | Evidence |
|---|---|
| The header has 9 bytes instead of 13: numbers as differences, and one byte for the form, the count and the model | 39 writes per 40,000 checkpoints, by calculation |
| The leader executes credited commits as they arrive, and previews that prefix to the other nodes | The second and third rows above |
| Demand includes matches that were just committed and have not ticked yet | None by itself. A commit within 100 ms of the snapshots, which the previous change allows, would hide them. |
| A block opens once the executors have reported, and as early as the slowest needs | No late writes, together with the next change |
| An executor encodes 13 modeled checkpoints per slice instead of 4 | A write took 2.5 ms on the shared machine before, and 1.4 ms on the idle one after |
| The decoder prefetches both buffers | None that could be told from noise: copying stayed at 4% of all samples. |
| Demand is scaled by what the last credits really cost | Before it, executors left 45 to 70 writes per block unused. Its own gain is not measured. |

A preview is the block's first transactions, and not a cache of decoded checkpoints. A follower runs the ordinary execution on it, and discards it unless the logged block begins with it, so there is no
new input that could change a result. Its price is that the leader sends those bytes twice. So it is sent only for modeled checkpoints of at most 512 B on average.

With all of them, one run of `peak-hot` with a window of 12 s had a lag of 3.28 s, against 3.29 s before. `trace-json` and `live-game` were not run.

## What failed, and what is left

- Executing early gained nothing at first. The credits left 150 ms, the executors needed more, and the late commits were executed in one burst when the next block opened.
- Zeroing new pages costs as much as decoding while a ledger node's heap grows. It keeps 40 states for watches and feeds, each with its own copy of every changed match, about 4 KB. That is an estimated 6 GB at the
  full rate, and it grows for 16 s after the last match has started. Keeping deltas for old heights would remove it. Faulting pages in ahead of time needs a forecast that idle matches would get wrong.
- The base sequence and the checksum are 6 of the header's 9 bytes. Shortening either weakens a fence, and was not tried.

## Against `a5ade5c`

`trace-struct` with a 25 s window, alternating, on `4d2c7c9`, which also has the faster codec, the deeper trees, bundles and placement by load. All runs are invalid.

| Round | The host | Lag p99, s | Ack p99, ms | Read p99, ms |
|---|---|---|---|---|
| 1 | Contended | 2.00 to 1.54 | 155 to 85 | 211 to 103 |
| 2 | Contended | 1.90 to 1.29 | 166 to 26 | 208 to 35 |
| 3 | Quiet | 1.35 to 1.04 | 13.6 to 8.6 | 19.7 to 14.6 |

The calculation that 3 bytes less would fit every match was not borne out: with 2.6 B less the lag is no lower than above. These runs also moved matches for rebalancing, with
pauses of 0.4 to 0.7 s, and the two were not separated. `trace-json` had 0.94 s, in a valid run.

On `95a1006` and another idle 32-core machine, with a 20 s window, the lag was 1.36 and 1.29 s, and 1.33 and 1.38 s with half of the records private, alternating. One run of
`a5ade5c` there had 1.40 s, with reads at 31 ms against 15 ms. All five are invalid. Whether the machine or the later changes to utilization and admission explain the
distance from 1.04 s was not examined.

With random bytes at random offsets, executors used 3.05 to 3.16 cores on `1b825f5` against 2.72 to 2.79 on `a4b9bbc`, in three alternating runs each. [The apply path](apply-path.md#random-offsets-against-a4b9bbc) has the causes.

## Pacing

The guess was that `trace-json` misses blocks through scheduling, since it has a quarter of the matches. But it also has a quarter of the budget: its blocks were full
with 7,750 of 10,000 checkpoints. In `trace-struct`, the ledger needs 250 to 290 ms to execute a block, and the executors sent it in a burst before the seal.
Whatever remained was executed by the leader and then by the followers, which shortened the next credits, so their commits were late too.

A match that skips a block has a lag of 800 ms, plus the time from its last snapshot to that block's commit. The matches that skip are those with the latest snapshots.
So the encoding should start early, for the ledger's sake, and end late. The leader now times its execution and names it in each credit, and an executor spreads its
snapshots over that time, up to the deadline.

One run each, on 32 cores, with windows of 15 to 25 s. Runs of `trace-json` are valid, and those of `trace-struct` are not.

| Scenario | Code | Machine | Lag p99, s | Ack p99, ms | Read p99, ms | Generator's delay, ms | Checkpoints/s |
|---|---|---|---|---|---|---|---|
| `trace-struct` | `ea526a4` | A, other load unknown | 1.36 | 16.1 | 18.9 | 6.2 | 69,000 |
| | Pacing | A, idle | 0.91 | 4.8 | 7.7 | 2.3 | 79,900 |
| | Also the first three changes below | B | 1.08 | 8.3 | 13.0 | 4.1 | 79,000 |
| | The same on 4 execution threads with long time slices (not kept) | B | 1.13 | 8.3 | 13.6 | 4.2 | 78,500 |
| `trace-json` | `ea526a4` | A, 5 cores busy | 0.96 | 2.1 | 5.5 | 0.7 | 19,400 |
| | Pacing | A, idle | 0.88 | 2.4 | 5.7 | 0.9 | 20,000 |
| | As in the fourth row | B | 0.82 | 2.3 | 9.3 | 0.8 | 23,400 |

With the fourth row's code, 25 s of `live-game` with its first fault had a lag of 1.22 s, a leave of 0.97 s and a direct write of 0.80 s.

None of these changes was timed by itself:

| Change | Reason |
|---|---|
| The seal waits while more than 40 ms of commits are queued | In a contended run, the seal took 101 ms and the commit 125 ms, which left the credits 74 ms. The price is a p99 block interval of 0.50 to 0.61 s while the ledger is behind, and direct writes pay it too. |
| Large checkpoints skip first | At 4 ticks, on 8,000 matches, the mean is 79 B, the median 55 B, and 3% exceed 255 B. The budget has 76 B for each. |
| Training restarts when the mean delta has changed by half, in either direction | The first models learn from checkpoints of 15 to 30 ticks, and a failed training quadruples the pause before the next. |
| Another thread frees retired states | By a profile, that took about 20 ms per block from the sequencer. |

Six execution threads could not be judged, because the host withheld 3 to 10 cores during those runs: `trace-struct` had 1.43 and 1.72 s, against 1.46 and 1.47 s on three and four.
In the same conditions `peak-hot` had 3.34 s, and `trace-json` 0.88 and 1.11 s.

At 32,000 checkpoints per block, the five ledger nodes, the executors and the generator use 22 to 25 of the 32 cores. A valid run with all 40,000 needs less CPU time per checkpoint, or more machines.

## Full runs

One run each on `87bc487`, which has the pacing and the [shorter checkpoints](checkpoint-bytes.md), on an otherwise idle 32-core machine.

| Scenario | p99 lag | p99 ack | p99 direct write | Result |
|---|---|---|---|---|
| `trace-json` | 0.63 s | 1.9 ms | 0.57 s | Valid, and passed |
| `trace-struct` | 1.22 s | 8.8 ms | 0.77 s | Invalid: the generator was 4.4 ms late |

## The ledger's execution time

In a profile of `91b53fd`, 24 of 32 cores were busy: 9.4 with five nodes' block execution, 5.1 with the generator, 4.3 with the executors and the disposal of states, 3.7 with reads and consensus, and 1.1 with the
checker. Decoding took 5.0 of them, half of that in `Tree::find_leaf`, and page faults 2.1. A block took 300 ms to execute, so the seal was postponed, and blocks were 450 ms apart.

Each row is one run of `trace-struct`. The host's speed varied between them: a decoding took 8.5 µs in the third row, and 11 to 17 µs in the next three with similar models. So no difference between rows is a change's own gain.

| Code | Cores | Window, s | Lag p99, s | Ack p99, ms | Direct write p99, s | Generator's delay, ms |
|---|---|---|---|---|---|---|
| `91b53fd` | Shared | 15 | 1.34 | 10.4 | 0.82 | 4.4 |
| The same, with niceness 10 from the 25th second | Shared | 45 | 1.08 | 7.3 | 0.74 | 3.2 |
| `df6d87f`, with the pacing's headroom at 2 instead of 1.25 in the last 14 s (not kept) | Shared | 30 | **0.74** | 3.5 | 0.51 | 1.4 |
| Also optional workers at `SCHED_IDLE` on all cores, and the margin's limit | Dedicated | 22 | 1.36 | 5.3 | 0.81 | 2.0 |
| Also late commits in steps, and prefaulting; workers confined at niceness 10 in the last 15 s | Dedicated | 30 | 0.91 | 4.0 | 0.64 | 1.5 |
| The same | Shared | 26 | 1.03 | 6.0 | 0.75 | 2.3 |
| Also pruned trees, and no workers on the generators' cores | Dedicated | 60 | 0.93 | 3.8 | 0.62 | 0.6 |
| With prefaulting at normal priority (not kept); the host withheld 3.6 cores | Dedicated | 20 | 1.90 | 9.6 | 1.39 | 3.6 |
| `e44534a`; the host withheld 3.0 cores | Dedicated | 60 | 1.69 | 6.2 | 1.22 | 2.2 |

In the run with 0.93 s, the heap was still growing in the first 5 s, with a lag of 1.25 s. The ten later samples of one second had 0.70 to 0.86 s.

| Change | Evidence |
|---|---|
| Niceness 10 for the execution threads | Switched during one run: the delay fell from 3.2-3.8 to 1.5-2.1 ms, and the ack from 7.3-9.5 to 4.6-5.7 ms. |
| A step no longer clones the table of delegations | Each of 16 steps copied most leaves again. Copying and freeing them took 0.26 cores of the sequencers before, and under 0.1 after. |
| The next three bases are prefetched | Preparation took 0.46 cores at 83,000 checkpoints/s before, and 0.37 at 99,000 after. |
| The sequencer never waits for a worker | In `live-game`, eight threads at niceness 10 did the work of about 1.4, probably because each step waited for a preempted one. No gain in `trace-struct` is shown. |
| The margin grows only while a plan could start earlier | In `live-game` it stayed at 33 to 46 ms instead of 160 to 193. |
| Late commits are executed in steps, after the credits | The opening took up to 160 ms in `live-game`, which was not run afterwards. It takes 2 to 5 ms in `trace-struct` with late commits. |
| The heap is prefaulted | Page faults took up to 2.7 cores. They still reach into the window, so the gain is not shown. |

`live-game`, with its faults in a shorter window, had a lag of 2.09 s on `df6d87f` and 1.77 s with the fourth row's code. Its proxies take about 4 cores and its standbys about 2 more, so it needs about 30.

### What failed

- Workers at `SCHED_IDLE` on the generators' cores raised their delay from 0.5 to 1.7-2.1 ms.
- At `SCHED_IDLE`, seven workers together decode about as much as the sequencer, while cores are idle. A guess is that Linux takes a core with only such threads for idle, and stacks them there.
  `69733ed` gives them niceness 10 on the same cores. The next commit reverts it. Its one run of `live-game` shows nothing, because the host withheld 7 cores: a lag of 1.88 s.
- The prefaulting forecasts too little while matches start, because checkpoints shrink as their lag falls. While it catches up, it withholds the free heap, and blocks fault their own pages.
- Retaining fewer states was not built. A watch may be 40 blocks behind and needs the values of that height, so old rows would have to be decoded again from a full state on demand.

## The result

Whole runs of `trace-struct` on an otherwise idle 32-core machine, alternating. Each commit ran its own harness, so only `4d132a1` had [dedicated cores](busy-cores.md#dedicated-cores).
They account for much of the gain in milliseconds. In the one comparison made, they raised the lag.

| Commit | Lag p99, s | Ack p99, ms | Read p99, ms | Valid |
|---|---|---|---|---|
| `a5ade5c` | 1.38, 1.34, 1.34 | 11.9, 10.2, 9.0 | 28, 15.6, 14.4 | None |
| `4d132a1` | **0.823**, 0.791, 0.774 | 3.1, 2.8, 3.5 | 9.4, 7.4, 7.6 | All |

One valid run of `live-game` on `4d132a1` failed, with a lag of 1.55 s. That is worse than the 1.32 s of `621fd21`, which shared all cores.
