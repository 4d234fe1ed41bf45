# Programs: details at `87d9b86c`

Constants, internal orderings and past runs that [the manual](../../docs/guides/programs.md) leaves out. The code takes precedence.

## Using a program

- An executor compiles a program for its first match, which takes 60 ms for the benchmark's 20 kB game. The SDKs retry calls meanwhile, and the timer starts afterwards.
  Each compilation is a child process, and is cancelled when no match needs it. Each owner has one compilation slot of its own, and all share up to seven more.

### Timers

Tick `n + 1` is due exactly one period after tick `n` was due, so lateness does not accumulate. The first is due within one period of the start.
The period is kept in nanoseconds. A tick's `period_ms` is rounded up or down so that consecutive ticks add up to the elapsed time: 16, 17, 17 at 60 Hz.
A tick takes a sequence number and no slot's, and subscribers get it as an update without a writer.
If the period is at most 100 ms and the executor has over 128 connections, other subscribers get an input's update together with the next tick.
The caller's acknowledgement never waits for a tick. On a full core, ticks precede checkpoints and writes to subscribers. So before a tick is missed,
the commit lag grows, and subscribers get their ticks later, several at a time.

| Event | The timer |
|---|---|
| Failover to a standby | Keeps its schedule, to within the stream's delay. The ticks of the pause are missed. |
| Drain, revoke, revert | The successor continues with the tick after the checkpoint's. A period above 400 ms keeps its phase, and a tick that fell due meanwhile runs at once. |
| Suspended executor | Runs no tick. Those ticks are missed. |

### Determinism and random numbers

The same records, input, sequence and seed give the same bytes on every executor. A NaN becomes the canonical one when it is stored or its bits are read, and when it enters a vector or is computed in one.
The depth at which recursion overflows the stack depends on the CPU and the release.

Each call's seed comes from the executor's cryptographically secure generator, and is stored nowhere, so nobody outside the executor can predict a draw.
The Rust crate's draws are SipHash-2-4 of a counter, keyed by that seed of 64 bits and the call's sequence, so showing one draw does not reveal the others.
A standby receives write sets and never repeats a call. After a rollback, the repeated calls draw other numbers.

## Failures

| The host cannot compile or load the program, for lack of memory for example | `unavailable`, which the SDKs retry | After five attempts the match moves to another executor, on which it has not failed. It becomes resumable if there is none, or after 16 moves. |

Only a program's own fault stops its match. While ticks fail for any of these causes, the delegation's `program_error` has the first 256 bytes of the message,
and the executor logs it every 5 s. A standby compiles its matches' programs before it is attached, for at most 20 s, and is replaced if its host cannot run one.

Inputs that trap never stop a match, since any player could send them.

Log lines and traps go to the executor's log with the target `program`. Its `/metrics` describes the counters of calls, fuel and ticks.
[Alerts](../../docs/guides/operations.md) use `leasehold_executor_program_faults_total`, which has the labels `program` (up to 256, and then `other`) and `kind`: `trap`, `missed_tick`, `failed_tick` or `failed_match`.

## Limits

A call is charged the CPU time of its run and of applying its writes. Beyond a time limit, calls get `overloaded`, which the SDKs retry, and an owner's ticks are late or missed.
After a call of 50 ms or more, the executor renews its lease in a pause of a quarter of that time. The pause stops the programs of every owner with such a call in the last 10 s,
and all programs if the call itself started in a pause. If it delays another owner, the caller's programs wait 1.5 times the call's time instead.

| Fuel of one call | 1,000,000 by default, and at most the chain's [`max_call_fuel`](../../docs/reference/configuration.md): about one per instruction, 14 per store, one per byte of `memory.copy` and `memory.fill`, and 8 for every 32 values that a call passes or that can differ where branches merge. A tick of the benchmark's game uses 31,000. |

## Performance

[Performance](../../docs/performance.md#programs) has the cost of a call, and compares it with native code and with Colyseus.
Build with `RUSTFLAGS='-C target-feature=+simd128'`, so that loops without branches are vectorized. They then take less time and less fuel.

`leasehold-capacity program-isolation` times a quiet match's acknowledgements, while eight matches of another owner on its executor are called as fast as they answer.
It fails above a p99 of 5 ms. On a 32-core EPYC virtual machine under other load, endless loops, deep recursion, large write sets and a slow compilation gave 0.3 to 2.6 ms, and no program 3.1 ms.

A call is never interrupted, so other matches can wait for one call and one tick. The largest write sets take about 2 ms each.
