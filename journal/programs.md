# Running programs

## Problem

The peak is 400,000 ticks and as many inputs per second on four cores, which leaves 10 µs for one of each, with checkpoints and sockets. The game takes 2.2 µs
natively. No byte of one match may reach another, and a call must change nothing when it traps.

Figures are from a release build on a 32-core EPYC virtual machine that other work kept at a load of 30 to 90, so compare them only within a table.

## Isolation

Earlier prototypes, without sockets or checkpoints, excluded an instance per match (it fails at 16,372 mappings), a pooled instance per call (13 µs per tick) and an
interpreter (17 µs). That leaves one instance per program, reset after each call. Both resets ran on a real executor, with 1,500 matches of the benchmark's game:

| Reset | Executor cores, two runs | Verdict |
|---|---|---|
| Stores mark 256-byte blocks, and those are restored | 0.39, 0.33 | Chosen. Its cost follows what a call writes. |
| All memory is restored: 128 KiB, as with a 16 KiB stack | 0.41, 0.32 | No difference shows at this load, where wake-ups dominate. It needs linker flags, and slows with every page. |
| All memory is restored: 1.1 MiB, with Rust's default stack | 1.02, 1.03; inputs stay unanswered | A first program would be unusable. |

Marks make the rewriter the isolation boundary, so it is kept small. The validator allows only Lime1 and SIMD, in which five kinds of instruction change an instance, and a fuzz test compares a
reused instance with a new instance of the original module. Marks have two levels, so a reset scans 128 bytes and then 256 per written page. Memory cannot shrink, so
`memory.grow` only counts, in a memory of fixed size. That also makes a snapshot after the first allocation unnecessary.

## What the log holds

A call is a pure function that returns operations, which the ordinary apply path then takes. The only new state is the timer's.

`cargo run --release --example measure_replication` runs both designs for 10,000 matches, between two threads over loopback TCP, and checks that the replicas end equal.
It uses the real runtime, but not the executor's streams or prefetches. These are three runs at a load of 12:

| A standby receives | Primary's cores | Standby's cores | MB/s | Ack of 100 calls: p50; p99 | Also needs |
|---|---|---|---|---|---|
| Write sets (chosen) | 0.40 to 0.45 | 0.13 | 61.6 | 0.11 ms; 0.18 ms | Nothing. Subscribers get the same bytes. |
| Inputs and seeds | 0.38 to 0.42 | 0.39 to 0.42 | 2.5 | 0.25 ms; 0.37 to 0.44 ms | The compiled program before it can acknowledge, and the same stack overflow depth on every CPU and release |

Inputs save 96% of the bytes. They take half as many cores again in all, double the wait for the standby, and turn any nondeterminism into silent divergence.

## What the first end-to-end runs showed

| Finding | Change |
|---|---|
| `program` ran 57% of its ticks on full cores. Checkpoints took about 30% of the time, for a lag far below its limit. | While a tick is late, checkpoints get one slice per 4 ms. |
| `program-players` ran 60%. Each input caused a write to five subscribers, as many writes as the ticks. | Those updates share the next tick's write. Treating them like `Committed` was wrong: once ticks were late, each one caused a scan of all connections. |
| Comparing the records took 13%, against 22% for the game itself. | Records without a mark are skipped. A comparison without branches alone gained little. |
| With a token bucket of 80% per owner, eight endless loops still delayed another owner by 15 ms, and huge write sets by 29 ms. At that rate a burst of 4 ms is 16 ms of consecutive calls. | After a slow call, calls run from the backlog, one per poll of the sockets. A branch costs more fuel, since an empty loop was the slowest use of it. |
