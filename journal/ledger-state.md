# The ledger's state: in memory, in copy-on-write pages

## Problem

A follower's reads wait while it executes a block, and a full block has 5,000 checkpoints. The state must also hold
20 million records in 8 GiB, load within seconds, list keys in order, and offer cheap immutable versions: for readers,
speculative blocks, watches and snapshots.

All figures are from `cargo bench -p leasehold-ledger-state --bench state`: 20 million records of 64 B, 100,000 delegations of 50, uniformly
random access, 40 retained blocks. The machine is a 32-core EPYC virtual machine that other work kept at a load of 2 to 38,
so times vary by tens of percent between runs. Compare only figures of one table.

## Memory against a disk store

The disk design (`crates/trade-offs/src/bin/disk_store.rs` in commit `8ce1cd8`, removed by `23cd3f4`) uses fjall 3.1 in its best
known form: a 1 GiB cache, one value per checkpoint, one lock lookup per match, and deltas applied on 8 threads. Only its
record path was built. It has no receipts, permissions, state hash or speculation, does not sync, and its files were in the page
cache, all of which favors it. The memory columns are the whole state machine. The runs alternated; times are median / max.

| | Memory, run 1 | Memory, run 2 | fjall, run 1 | fjall, run 2 |
|---|---|---|---|---|
| Block of 5,000 checkpoints (ms) | 13 / 25 | 12 / 22 | 60 / 150 | 61 / 190 |
| The same while the heap grows (ms) | 35 / 79 | 35 / 48 | | |
| Block of 750 delegates (ms) | 88 / 125 | 37 / 83 | 235 / 430 | 176 / 358 |
| Read of 50 delegated keys, median (µs) | 10 | 10 | 21 | 21 |
| Read of 50 other keys, median (µs) | 13 | 12 | 201 | 180 |
| Read of 1 other key, median (µs) | 3.7 | 3.8 | 13 | 12 |
| Resident memory (GiB) | 5.0 | 5.0 | 1.7 | 1.7 |
| Disk (GiB) | 1.9 per snapshot | 1.9 per snapshot | 2.2 | 2.2 |
| Import (s) | 10.3 | 4.0 | 9.6 | 8.8 |
| Load or reopen (s) | 3.7 | 3.6 | 0.08 | 0.10 |

fjall wins on memory and on restart, but memory meets both limits. It loses on what clients see: a block takes five times as long,
and a block of delegates can exceed the block time. It also wrote 7.6 GiB per run. So the records stay in memory. Beyond
roughly 45 million such records (107 B each, beside 3 GiB of delegations and versions) 8 GiB no longer suffices. The next step
would then be to page out only undelegated records, at the cost of the rows for delegates and other keys above.

The records have since moved into [layers](record-store.md), which prepare that step.

## Structure

- Every cold collection (records, names, receipts, outcomes, indexes, cleanup tasks) is one type: an ordered map of bytes in
  4 KiB pages. The state hash and the snapshot are therefore written once, and a snapshot is the pages as they are.
- A delegated key holds a lock with the delegation's origin. A checkpoint, revert or resume touches no key.
  Reverting 5,000 delegations takes 11 to 15 ms, and resuming them 29 to 47 ms.
- Handlers check before they change anything, so a refusal needs no undo. The tests compare the hash around every refusal.
- The hash omits the chain ID, so that a restored backup can be compared with its original.

## Cleanup quota

A purely fixed quota that provably keeps up must cover the worst block, 51,200 keys or delegations. After a mass revert it would
then add that much work to every block. The quota is instead 4,096 units plus a bound on the work that the block's own
transactions will ever cause. Whenever a task is overdue, the outstanding work thus falls by at least 4,096 units per block, and an
idle block spends only the base.

## What each change gained

| Change | Before | After |
|---|---|---|
| Own page tree and radix tree instead of `imbl::OrdMap`, and packing ascending imports directly (`ce800da`): checkpoint block, median over growth and steady state | 39 ms | 22 ms |
| The same: import | 20 to 27 s | 11 s |
| The same: reads of 50 keys | 8 to 9 µs | 12 µs, no gain |
| One descent for adjacent keys, and grants built when a feed is served (`2580a4f`): delegate block, resume | 98 ms, 38 ms | 86 ms, 42 ms: within the noise |

Three further changes were switched block by block within one run, 40 blocks each, at a machine load of 25:

| Variant | Checkpoint block, median (min to max) |
|---|---|
| All three | 15.9 ms (9.4 to 25.0) |
| Without copying the table's nodes while the pool applies deltas | 18.9 ms (12.0 to 29.3) |
| 32 threads instead of 8 | 16.7 ms (9.8 to 33.1) |
| Without loading a node's reference counts before cloning it | 14.6 ms (8.4 to 33.9) |

The prefetch, which was expected to overlap cache misses, gained nothing and was removed. On one thread a block took 31 ms.

## Wrong guesses and open costs

- The trees were not the main cost of the first measurements. The profile showed half of the delegate phase, and three quarters of
  the pool's time while the heap grew, in the kernel zeroing fresh pages: a first touch of memory is very slow on this machine.
  It ends once the retention window is full, so the benchmark reports both phases.
- The aim of 10 ms per checkpoint block is missed: the median is 12 to 13 ms. What remains is spread over cache misses on rows
  that were last touched 20 blocks ago.
- Of the 5.0 GiB, the imported records are 2.0 GiB. By calculation the 40 retained versions are about 1.1 GiB.
  Dropping one takes 8 ms, which should stay off the thread that executes blocks.
