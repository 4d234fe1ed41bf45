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
