# Checkpoint models

## Problem

On random bytes the commit lag is within 13% of the budget's floor, so only fewer bytes can lower it. On recorded matches of SMAX, a
strategy game, a delta 30 ticks after its base took 485 B as structs and 4,153 B as JSON.

All figures are mean bytes of a delta on held-out matches, from `measure_traces`. Times are from a shared machine at a load of 30 to 90
on 32 cores, and vary by half between runs.

## Design

A template splits a record into tokens. Each field has an alphabet (unchanged, constants, ranges of differences, a literal) and a decision
tree whose leaves are static tables for a range coder. An earlier prototype of such trees needed 229 B on the SMAX structs without a
declared layout, and 168 B with one. This needs 175 B without, so there is no way to declare one.

One mechanism covers integers, decimals and floats. A symbol is a range of fixed-point differences, and the value is then uniform among the
floats in that range. Ranges come from merging neighbors bottom-up, so a frequent exact difference gets a range of one float.

Each idea by itself, 30 ticks after the base:

| Encoder | SMAX structs | SMAX JSON | microRTS structs | microRTS JSON |
|---|---|---|---|---|
| Plain delta | 485 | 4,153 | 140 | 928 |
| No templates: zstd 5 with the base as prefix, and a tree for which records changed | 428 | 737 | 120 | 186 |
| Everything | 175 | 182 | 19 | 23 |
| Without trees | 215 | 218 | 49 | 51 |
| Without constants | 189 | 313 | 20 | 23 |
| Without rates | 178 | 186 | 20 | 22 |
| Without references other than the field's old value | 175 | 183 | 22 | 26 |

More samples gain little. At 8 ticks, 2, 4, 8 and 16 MB of SMAX structs gave 94.8, 93.0, 91.4 and 91.1 B, in 0.3 to 1.2 s.

## What failed

**The first version was only good at the lag that it was trained at.** Offline it needed 93 B at 8 ticks, but a cluster used about 290 B per
checkpoint. A cooldown falls by exactly 0.0625 per tick, so its ranges were exact for 7 to 9 ticks and useless for any other count. And
the samples all came from one block, whose checkpoints have nearly one age.

| Trained at 8 ticks, tested at | 4 | 8 | 14 | 30 |
|---|---|---|---|---|
| Ranges of differences only | 322 | 93 | 372 | 399 |
| With rates: ranges that are multiplied by the transaction count | 74 | 94 | 170 | 262 |

Rates look worthless in the first table, which tests at the training lag. Samples now span 12 blocks.

**Choosing a struct's fields by the lowest estimate** found, on one sample of microRTS, an unaligned double across three integers. That
model needed 49 B instead of 9. Aligned words now win unless a packed division is 15% better. Forcing plausible floats to be floats was
wrong too: SMAX's positions are 8% cheaper as integers, because their exponent rarely changes.

**A game and encodings that were not developed on.** Forty bodies that collide in Chipmunk2D (through pymunk), 10 and 30 ticks after the base:

| Encoding | Plain | As first measured | With tokens for that encoding |
|---|---|---|---|
| Structs | 505, 681 | 293, 387 | |
| JSON, rounded | 2,986, 3,930 | 154, 212 | |
| MessagePack | 1,204, 1,941 | 526, 652 | 295, 415 |
| Protocol Buffers | 790, 1,090 | 522, 798 | not repeated, 385 |

The binary encodings had received one struct template per record length, after up to 8 s of training. The last column is not held out in
the same sense, since the tokens were added after seeing the first.

## Time

| Change | Effect on SMAX at 8 ticks |
|---|---|
| Inline comparisons in place of `memcmp` | Encoding JSON 54 to 40 µs, structs 27 to 22 µs |
| A split must save 0.05 bits per row | Decoding structs 18 to 15 µs, for 1% more bytes. At 0.1: 12 µs and 5%. |
| Multiplications in place of the decoder's division; a conditional move in the tree walk | Within the noise |

The plan was to encode each checkpoint both ways, on the guess that the plain delta takes 2 µs. On this data its search for shapes takes
14 µs. So an executor counts the changed bytes, and runs the plain encoder only if the model did not halve them. That also removed the need
for a controller that would have turned the model off on a saturated core.

## The next bottleneck

On a dedicated 32-core machine that ran all five nodes, the first run of `trace-struct` (15 s) had a p99 lag of 1.51 s and a p99 read of
237 ms. It used 5.8 of the budget's 8.2 MB/s, so bytes no longer limited it. A block had 18,000 checkpoints, which three threads could not
decode within the 80 ms for which a commit waits for followers. Reads then waited for the rest.

Such a block now decodes on up to eight threads with long time slices, and a commit waits up to 160 ms. Raising that limit showed that
the wait had always ended at the next heartbeat, because the follower's repeated acknowledgement released the held one.

Afterwards `trace-json` passed, with a p99 read of 11 ms instead of 97. `trace-struct` had a p99 lag of 1.37 s and a p99 read of 26 ms, in a run that was
invalid because the generator was scheduled late. It committed 58,900 checkpoints a second with 6.3 MB/s.

## Whose model

| Option | Against it |
|---|---|
| One per owner | 1,000 owners on 8 executors would each need 25 minutes of traffic to pay for a model. It also needs reference counts and a quota. |
| One per shape of delegation | No cheap signature survives records of varying length. |
| One per lease (chosen) | Owners share 32 templates, and two games with structs of one length share a template. |

A lease's models end with it, which bounds their number. A lease without one inherits the latest, so a restart needs no training.

Not tried: a shorter checksum or header. They are 13 B of about 110.

## Checks

The fuzz target `model` corrupts a trained model, decodes arbitrary deltas, round-trips arbitrary records and trains on them. Three runs with
overflow checks, 465,000 inputs in 13 minutes, found nothing. Only the last run had the tokens of MessagePack and Protocol Buffers.

## Memory of training

A training row has three features for every field of its layout, twice. Protocol Buffers messages with 3 of 150 optional fields therefore took 653 MB for
3.1 MB of samples. Sparse rows would slow every column scan for a rare case, and a lower limit on fields would lose dense records. Training now skips
samples evenly once the rows exceed 16 times the samples' bytes, which takes 62 MB there.

## A faster codec in the same format

With every match in every block, each ledger node decodes 100,000 checkpoints a second. The guess was that mispredicted branches dominate. Callgrind
showed 110,000 instructions for the 452 symbols of one SMAX checkpoint, so the first step was to remove instructions. Times are from `measure_traces
--ticks 4` on held-out matches, on a quiet machine, as the best of three runs. The bytes do not change.

| Change, cumulative | Instructions to encode, to decode SMAX structs | SMAX structs, µs | microRTS structs, µs | SMAX as JSON, µs |
|---|---|---|---|---|
| `a5ade5c` | 180,000; 110,000 | 14.5; 10.2 | 7.1; 6.3 | 32.2; 24.0 |
| Structs read and patched in place through 8-byte windows; unused features skipped; a leaf's likeliest symbol in its link | 110,000; 71,000 | not timed | | |
| Floats within one binade without conversion; no search for a bin that cannot beat a constant; 32-byte branches | not counted | 8.4; 7.0 | 4.0; 4.0 | 30.0; 22.1 |
| A real branch in the tree walk | | 8.1; 6.2 | 3.5; 3.6 | 28.3; 21.6 |
| Rejected: twice the price per tree level, which costs 4% and 30% more bytes | | 7.4; 5.6 | 3.2; 3.3 | 27.8; 21.0 |
| Rejected: x86-64-v3 | | 7.9; 6.3 | 3.6; 3.7 | 27.6; 20.8 |

That is 1.8 and 1.65 times faster. A prototype with one symbol per record and a column-major order reached 2.3 times, but it is a second format, and
the first one's decoder would have to stay for good. The difference is 0.18 cores per ledger node at the peak, so it was not built. JSON gains little,
because its time goes to splitting, parsing and printing text.

## Bytes before time

Once commits were decoded as they arrived, the limit of 40,000 matches per block was the budget, by about 3 bytes each. The training constants were varied one
at a time, with the two SMAX files exchanged so that the held-out one chose nothing. Bytes at 3 to 5 ticks:

| Change | SMAX | microRTS |
|---|---|---|
| None | 54.7 | 5.6 |
| A tree level must save 0.02, 0.01, 0.005 or 0 bits per row, not 0.05 | 52.9, 52.5, 52.3, 52.6 | 5.2, 5.1, 5.1, 5.1 |
| Twice or four times the samples | 54.6, 55.0 | 5.0, 6.1 |
| Half or twice the price of an alphabet's symbol | 55.4, 55.9 | 5.5, 5.8 |
| All features of the previous record; 64 groups per feature; more rates or constants; no features of fixed fields | 54.5 to 55.2 | 5.6 to 5.7 |

Only the first helps. With 0.01 and 40 bits per split, the held-out SMAX checkpoint at 4 ticks went from 63.2 to 60.6 bytes. The deeper trees took about
a fifth more time to decode on a busy machine, which gives back part of the gain above.
