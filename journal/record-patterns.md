# One symbol for a record's changed fields

## Problem

A ledger node spent 9 of its 16 µs per checkpoint in `decode_delta`, and the budget held 35,800 of 40,000 checkpoints ([where the time goes](where-the-time-goes.md)).
A count by field showed where format 1 spends both. A held-out SMAX checkpoint of 4 ticks has 452 symbols, but only about 40 fields that a tree cannot foresee.
Of 51 records, about 36 only count a cooldown down.

| Field | Changes that are not a rate | Bytes of symbols | Bytes of values |
|---|---|---|---|
| The two coordinates | 20 | 13.7 | 27.2 |
| The cooldown, which restarts at a random value | 6 | 3.8 | 12.9 |
| All others | 14 | 6.6 | 0.3 |

## Format 2

- A record's status can be a *pattern*: a mask of the fields that have a symbol, and one of those that advanced at their field's rate. The others are unchanged.
- A float advances by repeated addition, so a timer is exact across exponents and with a rate such as 0.1. This is the decoder's only floating-point arithmetic. IEEE 754 defines it, except for a NaN's bits, which the codec never uses.
- Trees can test the bits of the record's pattern, so a position knows that the direction behind it has changed. They can also test the union of the earlier patterns, which shows a match's phase.
- An alphabet learns only from its coded changes. A cooldown's restart then gets zero as its reference instead of the old value.

Format 1 is the case without patterns, so one decoder reads both. A layout whose frequent patterns cover under 80% of its updates gets none.

Held-out means from `measure_traces --spread 0.3 --wrap --sample-bytes 10000000`, as a scenario replays the matches:

| Game, ticks | Format 1 | Format 2 |
|---|---|---|
| SMAX structs: 4, 20, 60 | 64.9, 170.7, 274.7 B | 61.1, 163.5, 267.2 B |
| The same with the files exchanged: 4, 20 | 55.2, 160.7 B | 52.4, 154.7 B |
| SMAX as JSON: 4 | 66.0 B | 62.6 B |
| microRTS structs, JSON: 30 | 18.4, 22.4 B | 16.8, 19.7 B |

| At 4 ticks: to encode, to decode | Format 1 | Format 2 |
|---|---|---|
| SMAX structs, instructions | 92,000; 68,000 | 69,000; 48,000 |
| microRTS structs, instructions | 43,000; 41,000 | 38,000; 33,000 |
| SMAX structs, best of three runs on a busy machine | 7.5; 6.0 µs | 6.0; 4.9 µs |

Forty bodies in Chipmunk2D, as in [checkpoint models](checkpoint-models.md), were not measured again.

## What failed

- **The guess was a third of the time.** The symbols fell from 452 to 90, but the profile is now flat: of the instructions, 15% loop over records, 12% load old values, 15% walk trees, and most others decode the 40 changed fields.
  Decoding into a copy of the base, instead of appending each record, changed nothing that could be measured.
- **BMI2 and AVX2, chosen at run time,** removed 3% of the decoder's instructions, and would need unsafe code.
- **The training constants are at their optimum.** With the files exchanged, halving or doubling the prices of a split, a level, a leaf's symbol and a bin, the groups per feature, and the least count of a pattern
  changed SMAX at 4 ticks by -0.1 to +1.1 B of 52.1. At 20 ticks, smaller trees gain up to 1%.
- **A shorter header was not built.** It has 9.4 B. The base sequence (2 B) is the exact fence of bug 97. One checksum for 16 checkpoints would save 3.75 B, but a stale delegation would then fail its 15 neighbors.
