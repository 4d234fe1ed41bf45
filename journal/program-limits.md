# Bounding what one program costs

Figures are from a 32-core EPYC virtual machine at a load of 40 to 60. Call times are the fastest of eight calls.

## Problem

The limits on a module's size, functions and locals were meant to bound its validation and compilation, and fuel its calls. None did:

| Valid module | Cost |
|---|---|
| Four functions of 1,000 results, each with a `br_table` of 127,000 targets | 4.9 s to validate |
| 1,000 locals in 17,000 loops | 2.4 GiB and 38 s to compile, inside the executor |
| A loop that rotates 1,000 parameters | 22 to 31 ms within its fuel, of which 10 ms were charged |

## Validation

| Option | Verdict |
|---|---|
| A limit on parameters and results | LLVM emits functions with dozens of parameters, and a call takes two bytes. A limit that admits those still allows about 16 million checks. |
| **A budget of 2^20 values for the whole module, counted in a linear pass** | The `br_table` module is refused in 6 ms. The slowest accepted module that was found, 168,000 empty blocks, takes 33 ms. |

Executors do not apply the budget, so a module that an earlier release stored still loads.

## Compilation

No static limit bounds Cranelift: the second module above has no unusual arity. So it runs in a child process with `RLIMIT_DATA` and `RLIMIT_CPU`, which also makes
a panic or a stack overflow harmless, and cancelling a `kill`. mimalloc maps an arena of 1 GiB before `main`, which a later limit would not count, so the child gets a smaller one.

The way in which the child ends decides who is at fault. `SIGXCPU`, an abort or a crash is the module's. `SIGKILL`, a failed spawn or a failed mapping is the host's, and is retried.
The child raises its `oom_score_adj`, so a host that runs out of memory loses a compilation and not an executor.

Each owner has one slot of its own and shares seven more. A single queue would let one owner's 256 slow modules delay another's by minutes, and one slot per owner
compiled 200 programs in 12 s. Now 200 `delegate` and `call` commands, each for its own program, take 3.6 s together.

## Fuel and time

wasmtime charged an instruction the same whatever it moved. The instrumentation now adds 8 units for every 32 values that
a call passes, or that can differ where paths merge: a block's parameters and results, and the locals that it assigns. The benchmark's game pays nothing for this.

| A call that exhausts 1,000,000 units | Time |
|---|---|
| 1,000 loop parameters; 31, which is the most that are free | 0.29 ms; 0.34 ms |
| Calls that pass 1,000 values; 31 | 0.73 ms; 0.62 ms |
| Calls of an empty function | 2.1 ms |
| Dependent square roots, at the old price of 1 | 5.1 ms, so roots and float divisions now cost 4 |
| Dependent loads 64 KiB apart, which miss the cache | 6.0 ms. This is the worst that was found, and pricing every load for it would lower every program's limit. |

A call's charge was capped at 10 ns per unit, so that a preempted thread would not charge an innocent owner. The thread's CPU clock tells the two apart, but is a system call.
It is now read at most every 250 µs, and after any longer call. The charge also covers applying and publishing the write set.

`leasehold-capacity program-isolation` gave these latencies of a quiet match beside eight of another owner, on a 32-core EPYC virtual machine under other load:

| Their program | p50 ms | p99 ms |
|---|---|---|
| None | 0.19 | 3.1 |
| An endless loop | 0.26 | 1.1 |
| Ticks just within the fuel | 0.16 | 1.1 |
| Deep recursion | 0.21 | 0.4 |
| Growing and writing all memory | 0.24 | 0.7 |
| 25,000 patches in 448 KiB | 0.31 | 2.6 |
| Rotating 1,000 loop parameters | 0.16 | 1.4 |
| Searching for leftover memory | 0.44 | 0.6 |
| A slow compilation | 0.14 | 0.3 |

## Address space

Guard regions make a program's memory reserve 4 GiB. Explicit bounds checks need 8.3 MiB, but every store has three of them, for its target and two marks.

| Protection (`measure_calls`, best of three runs) | Tick | Input |
|---|---|---|
| Guard regions | 3.18 µs | 0.70 µs |
| Bounds checks | 3.96 µs | 0.81 µs |

A quarter of a tick is too much to pay everywhere, so an executor uses bounds checks only if its address space has a limit. It reads that limit for each compilation.

## Random numbers

Seeds derived from the program's hash, the delegation and the sequence, so that a match repeated its draws after a rollback. All three are public. A secret per match would
have to be stored on the ledger or be lost with its executor, and nothing needs it: a standby receives write sets. So each call draws from the executor's ChaCha generator.

## Periods with a fraction

ABI version 1 has the period in whole milliseconds. A new field would need a new version, and existing programs would still compute with 16 or 17 ms at 60 Hz.
Instead, `period_ms` is the difference of the rounded times of two consecutive ticks, so a program that adds it up keeps the exact time.
