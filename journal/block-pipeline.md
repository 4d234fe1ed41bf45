# Every match in every block

At 40,000 recorded matches the p99 commit lag was 1.38 s, with a fifth of the budget unused. The aim was 0.8 s. It was not reached: the pipeline now keeps up, and the bytes are the limit.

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
pauses of 0.4 to 0.7 s, and the two were not separated. `trace-json` has a quarter of the matches and still 0.94 s, in a valid run, so bytes are not the only limit.

On `95a1006` and another idle 32-core machine, with a 20 s window, the lag was 1.36 and 1.29 s, and 1.33 and 1.38 s with half of the records private, alternating. One run of
`a5ade5c` there had 1.40 s, with reads at 31 ms against 15 ms. All five are invalid. Whether the machine or the later changes to utilization and admission explain the
distance from 1.04 s was not examined.

With random bytes at random offsets, executors used 3.05 to 3.16 cores on `1b825f5` against 2.72 to 2.79 on `a4b9bbc`, in three alternating runs each. The cause is still unknown.
