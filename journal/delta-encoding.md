# Checkpoint encoding: byte deltas against general compression

## Problem

Under overload, commit lag is proportional to the bytes per checkpoint, down to the 64 B at which the limit of 64 delegations
per write takes over. Byte deltas send exactly the changed bytes, which is optimal for the random bytes of the peak scenarios.
Games change numbers by small steps instead, where a changed byte is mostly predictable.

## Comparison

`crates/trade-offs/src/bin/encodings.rs` (commit `8ce1cd8`, removed by `23cd3f4`) encodes 500 synthetic matches of 50 records,
30 ticks apart, and checks every decoded result. zstd ran with a reused context and its smallest frame header, and the general
encodings were not charged for record lengths. `peak-strict` has the payload of `peak-hot`, and its size does not matter.

- *Integer steps:* three coordinates and a heading walk randomly, health and score change rarely, and a tick counter advances.
- *Three layouts:* those units, projectiles and sparse inventories, interleaved, with 64, 24 and 128 B or all with 64 B.
- *Subtract:* word differences as signed digits, transposed by byte offset.

Mean bytes per checkpoint:

| Payload | Byte delta | Delta, zstd 1 | Full, zstd 3 | Base as dictionary | XOR, lz4 | XOR, zstd 1 | Subtract, lz4 | Subtract, zstd 1 | Subtract, zstd 19 | **Delta with tables** |
|---|---|---|---|---|---|---|---|---|---|---|
| `peak-hot` | 608 | 613 | 3205 | 704 | 934 | 726 | 663 | 650 | 645 | **608** |
| Every byte (`peak-rewrite`) | 3205 | 3210 | 3205 | 3205 | 3214 | 3205 | 3214 | 3205 | 3205 | **3205** |
| 12 random bytes, another offset per record | 803 | 808 | 3205 | 648 | 798 | 689 | 885 | 776 | 725 | **803** |
| Integer steps | 425 | 430 | 3205 | 842 | 954 | 622 | 321 | 285 | 279 | **227** |
| The same, a fifth of the records | 104 | 109 | 3205 | 210 | 247 | 171 | 207 | 149 | 131 | **81** |
| Three layouts | 744 | 694 | 3549 | 863 | 1143 | 737 | 1273 | 750 | 612 | **667** |
| Three layouts of one size | 469 | 467 | 3205 | 623 | 800 | 536 | 655 | 451 | 385 | **389** |
| Six floats | 952 | 957 | 3205 | 1208 | 1449 | 1052 | 959 | 898 | 886 | **922** |
| JSON text | 725 | 404 | 519 | 458 | 1038 | 665 | 2652 | 1879 | 1722 | **534** |

Median CPU time per checkpoint in µs, encode / decode. The machine was busy: the two ranges span three alternating runs,
and the other columns are from one of them.

| Payload | Byte delta | Delta with tables | Base as dictionary | XOR, lz4 | Subtract, zstd 1 | Subtract, zstd 19 |
|---|---|---|---|---|---|---|
| `peak-hot` | 2.2-4.5 / 0.5-0.9 | 2.1-5.7 / 0.4-0.7 | 15 / 1.8 | 9 / 8 | 14 / 3.9 | 61 / 4.5 |
| Every byte | 3.3-4.2 / 0.6-0.8 | 3.2-5.8 / 0.3-0.6 | 15 / 0.3 | 8 / 6 | 8 / 3.2 | 227 / 3.3 |
| Integer steps | 8-12 / 2.8-3.9 | 8-13 / 2.0-2.9 | 19 / 4.5 | 11 / 7 | 12 / 6.7 | 801 / 8.9 |
| Three layouts | 15-24 / 4.6-6.8 | 28-38 / 5.8-7.5 | 15 / 4.1 | 12 / 8 | 20 / 10 | 1413 / 10 |
| Three layouts of one size | 12-18 / 3.6-4.9 | 18-28 / 3.9-6.0 | 10 / 2.5 | 8 / 7 | 14 / 7.5 | 1303 / 7.6 |

## Decision

No general compressor wins overall: each is at least 6% larger on `peak-hot` when it replaces the delta. XOR is worse than the plain
delta on numbers, because a carry flips bits that a difference leaves alone. What gained was the subtraction and not the
entropy coder, whose tables cost too much at 300 B. So deltas now have *tables* (`0ef679f`): the differences of similar records,
bit-packed by column, with no library.

| Step | Integer steps | Three layouts | Three layouts of one size |
|---|---|---|---|
| Byte delta | 425 | 744 | 469 |
| One table per record length | 227 | 655 | 469 |
| One table per set of changed offsets | 227 | 667 | 389 |

A table starts with a byte that no earlier delta began with, so random data pays no byte. The first version grouped all records
before it sampled them, and slowed `peak-hot` from 4.4 to 6.4 µs. Sampling four records first reduced that to 5.3 µs.

## Left out

- zstd over the finished delta still gains 24% on JSON and 6% on three layouts, and nothing elsewhere. It would add a C dependency and
  up to 10 µs of encoding. It is the next step if text records turn out to matter.
- Random bytes at a different offset in each record cost 4 B of description per record; zstd with the base as its dictionary needs 1 B.
  That test's offsets ascend regularly, which flatters zstd.
- A table needs four similar records, so an array inside one large record gains nothing from it.
