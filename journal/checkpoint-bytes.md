# Fewer bytes per checkpoint

In `trace-struct`, a checkpoint of 4 ticks took 76 to 79 B, and the budget has about 76 B for each of 40,000 matches. The aim was 12% of slack. The changes below save 2 to 4 B
offline, so it was not reached. They were not measured on a cluster.

## The header

A sole writer's periodic checkpoint omits its base sequence, and XORs the low 32 bits into its checksum. The usual header has 7 bytes instead of 9. On another base, a delta that yields
the same records fails unless the bases differ by a multiple of 2^32. One that yields other records passes with a probability of 2^-32, as a wrong decoding does. That fence used to be exact.

## The delta

Mean bytes from `measure_traces --ticks 4 --spread 0.3`, with one seed. Each cell has the test file held out, and then the two files exchanged.

| Change, cumulative | SMAX structs | SMAX JSON | microRTS structs | microRTS JSON |
|---|---|---|---|---|
| None | 60.7, 52.4 | 63.3, 64.5 | 5.4, 5.1 | 6.7, 5.9 |
| No trailing zeros; a float's zero is a constant; a bin's price grows with the samples | 60.6, 52.3 | 63.0, 64.2 | 4.9, 4.6 | 6.3, 5.4 |
| 6 MiB of samples instead of 3 | 59.7, 52.5 | 61.1, 62.5 | 4.5, 5.5 | 5.0, 4.7 |

## Findings, and what failed

These use SMAX structs with the files exchanged, 4 MB of samples, and recordings that wrap around as a scenario's do.

- The wrap-around raises the mean from 52.9 to 59.6 B. That is about the distance between the offline and the live figures.
- The training lag matters most. At 4 ticks, a model trained at 4, 6 or 14 ticks needs 59.6, 61.3 or 69.0 B, and on microRTS 4.8, 4.6 or 37.1 B. An executor with few matches
  retrains rarely, which may explain the bytes on 960 executors.
- One model spent 5.3 B on a float field with no constants. Making zero a constant was expected to save that, and saved nothing in the table above.
- Leaves smoothed with their parent's counts: 59.3 B, with a model a third larger. With that, splits on any range of a feature: 58.8 B. Cheaper splits overfit: 62 B. None was kept.

## What a cluster really used

One executor's mean delta in `trace-struct`, from a temporary log line, on `91b53fd`. The last match starts at about 28 s, and the window at 45 s.

| Time | Usual ticks per checkpoint | Mean delta | The model was trained at |
|---|---|---|---|
| 24 to 28 s | 24 to 31 | 225 B | 12 to 16 ticks |
| 33 to 51 s | 5 to 7 | 83 to 90 B | the same |
| 55 to 59 s | 4 | 64 B | 4 to 5 ticks |

A training at 30 s had failed and quadrupled the pause, and the mean then fell too slowly to end that. So the first model for prompt checkpoints came 7 s into the window.

## Samples at the requested interval

A model that has seen two lags is nearly as good at each as one that has seen only that lag. Mean bytes for SMAX structs, with the files exchanged and `--wrap`:

| Trained at | Tested at 4 ticks | At 8 | At 20 |
|---|---|---|---|
| 4 | 55.8 | 103.0 | 204.9 |
| 20 | 88.2 | 104.1 | 160.0 |
| 4 and 20, in turn | 57.6 | 102.0 | 159.4 |

So there is no need to choose. While it samples, an executor copies about 100 matches per block, and compares each with its state one checkpoint interval later.
Those pairs are half of the samples. A lease without a model inherits the first one, so this also applies to a fleet whose executors rarely train. That was not measured.

In one run of `trace-struct` with only this change, a delta of 5 ticks took 46 to 62 B, against 62 to 81 B before its last training in the run above. The first model for prompt checkpoints
came at 39 s instead of 52 s. But blocks took 0.5 s in that run, probably for lack of CPU time, and its lag was 1.43 s against 0.98 s. Both runs are invalid, so the gain in lag is not shown.

Not built: giving an executor another's later models. Pushing 20 KB to 960 feeds for each publication is too much, so it needs a query and a publication by digest.

## Trees that decode sooner

By then the ledger's decoding time limited `trace-struct` more than bytes did. A step is one level of a tree. Means of four seeds with 8 MB of samples,
`--spread 0.3 --wrap`, and the files exchanged. Each cell has bytes and steps per checkpoint.

| Change, cumulative | SMAX structs, 4 ticks | The same, trained at 4 and 20 | microRTS structs, 8 ticks |
|---|---|---|---|
| None | 55.5; 1,416 | 56.9; 1,550 | 8.2; 776 |
| Not kept: a level costs 0.03 bits per row instead of 0.01 | 56.5; 971 | 57.6; 1,275 | 8.7; 536 |
| That price, but grow at a lower one and prune | 55.8; 1,156 | 57.0; 1,367 | 8.5; 583 |
| The best reference must beat the old value with trees too | 55.2; 1,157 | 57.0; 1,367 | 7.1; 578 |
| A plausible float is a float unless an integer is 20% cheaper | 55.0; 1,158 | 55.9; 1,365 | 7.1; 577 |
| A level costs 0.05, and a split counts the levels that will follow | 54.8; 927 | 55.8; 1,135 | 7.3; 491 |
| The first row, with the test file held out | 64.6; 1,331 | 65.7; 1,441 | 7.2; 832 |
| All changes, with the test file held out | 65.3; 888 | 65.3; 1,087 | 7.9; 563 |

Held out, SMAX as JSON went from 65.7 to 66.3 B, SMAX structs at 30 ticks from 208.0 to 204.2 B, and microRTS as JSON from 7.9 to 8.8 B. So the bytes are about the same.
A third fewer steps made decoding only 2 to 10% faster offline, where the model stays in the cache. Bytes are near this format's limit: 34 of 56 B are the uniform bits
of positions and of a cooldown's random restart.

No gain: splits on any range, a price for unpredictable branches, and more than two references in the trial. Smoothing leaves with their parents saved 0.3 B for a model a quarter larger.

## Falling back

The first test that compared every checkpoint with its plain delta found one of 113 B instead of 46. An executor skipped the plain encoder if the model halved the changed bytes,
but the plain delta's tables can need a hundredth of them. No cheap lower bound exists, and always running both would more than double the encoding time. So it compares whenever most
records do not fit the model, and audits one in 32 of the rest. With 1,000 different games, 19 of 150,000 checkpoints were still larger, such as 72 B instead of 60.

The same test found models that were stale at once, and were replaced every 40 blocks. Where all fields grow with time, a tree can tell records apart by their present values, and
validation samples from among the training samples did not notice. They are now the latest ones, and a record's index has a group for each value, which changes the traces' bytes by at most 0.3 B.
One such game, in which neighbors differ by a multiple of the time, now gets no model instead of a stale one. Preferring the old value in a near tie did not help it, and the test uses another.

## A fleet's first model

The guess was that small executors train poor models, and need the best one shared. These runs have 42 SMAX matches per executor, on one busy machine. Bytes are a block's, per checkpoint, so they include the commits' headers.

| Matches, writes per block | Executors | Measured from | Bytes | p99 lag |
|---|---|---|---|---|
| 672, 40 | 1 | 120 s | 70 | 0.45 s |
| | 16 | 120 s | 73 | 0.43 s |
| 1,344, 18 | 2 | 100 s | 104 | 0.8 to 1.2 s |
| | 32 | 100 s | 329 | 2.0 to 5.6 s |
| | 32, with an earlier first training | 100 s | 190 | 1.9 s |
| | The same | 420 s | 130 | 1.3 s |

Their own models are as good: 16 commits' headers are the 3 B of the second row. In the last row, headers are about 7 B more than in the third, and the longer round that they cause makes larger deltas.
The loss was the time to the first model, since such an executor needs minutes to send 1 MiB. Each lease now trains first after 1 to 16 sixteenths of that, and all inherit the earliest model.
Sharing later models could only shorten the step from 190 to 130 B, and was not built. No run had 960 executors.
