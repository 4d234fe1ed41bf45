# Millisecond tails when the benchmark fills the machine

`headroom` had no valid run: the generator's p99 delay was 3 to 5 ms against 2 ms, and the p99 ack 7 to 12 ms against 5 ms. The
benchmark used 23 to 25 of 32 cores, and the first guess was that the host withheld CPU time. But the tails were as long in seconds
with 0.1 cores of steal as in those with 1.9.

## What the trace showed

In 3 s of context switches, the generator threads were preempted for more than 2 ms 522 times, while about 4 cores were idle. Only 4%
of their wake-ups moved to another core. Linux shortens its search for an idle core as utilization nears 85%, so a thread that wakes
queues behind a running one, for up to its time slice of 2.8 ms. The use of the cores was even over a block: there was no burst to remove.

## Trials

Scheduling was changed from outside during one run, for 8 s at a time, on a dedicated 32-core machine. Each cell is the median of the
p99 of each second, in ms, for two turns.

| 15 generator threads, 4 client threads per ledger node | Ack | Generator's delay | Read |
|---|---|---|---|
| Default | 11.7, 5.7 | 5.1, 2.4 | 78.6, 17.7 |
| Checker threads at `SCHED_IDLE` | 7.9, 7.8 | 3.5, 3.3 | 32.9, 19.7 |
| That, and 200 us slices for generators, executors and the read path | 6.6, 9.6 | 2.8, 3.9 | 15.1, 18.0 |
| Idle checkers, generators pinned | 8.9, 6.7 | 3.0, 2.4 | 14.5, 11.4 |
| Idle checkers, generators and executors pinned | 3.5, 4.1 | 1.1, 1.3 | 17.2, 16.3 |

| 11 generator threads, 8 client threads per ledger node | Ack | Generator's delay | Read |
|---|---|---|---|
| Default | 2.2, 2.0 | 0.7, 0.7 | 12.9, 12.9 |
| Idle checkers | 2.1, 2.1 | 0.7, 0.7 | 10.2, 10.0 |
| That, and 200 us slices | 2.4, 2.4 | 0.8, 0.8 | 7.9, 7.7 |
| That, and both pinned | 2.1, 2.4 | 0.7, 0.7 | 7.3, 7.4 |

The host withheld more in the first run (132 s against 9 s, mostly in its first turns), so the two tables differ by more than the threads.

Kept: at most a third of the cores for generators, because each adds a packet per pulse to every node; and short slices for a ledger
node's read path, with long ones for snapshots and checkers (`crates/threads`), which is the one use of `unsafe` here. Not kept:

- Pinning. It gains nothing with 11 threads, and two benchmarks on one machine would choose the same cores. [Dedicated cores](#dedicated-cores) came later.
- `SCHED_IDLE` for the checkers, which any other load could starve. Block execution at `SCHED_IDLE` took the read p99 to 180-420 ms.
- Short slices for executors and generators: the ack was no better.
- A pulse of 1 ms instead of 0.5 ms. It saved about 2 cores of kernel time, and uses half of the allowed delay.

## Less work per tick

Nearly all of the generator's own time was cache misses: a thread returns to a match after 100 ms. Each row is the time in the named
functions before and after, from profiles of `headroom` on a shared machine.

| Change | Before | After |
|---|---|---|
| SDK: `submit` needs no indirection, and an empty log goes back to the allocator, which hands it on while it is cached | 1.26 cores | 0.70 |
| Generator: one queue per match group instead of a heap, with the matches prefetched | 1.14 | 0.54 |
| Generator: the matches of a batch of events are prefetched (the prefetch included) | 0.42 | 0.20 |
| Generator: the system's `pow` instead of `libm`'s, for Zipf draws | 0.46 | 0.16 |

## Whole runs

On a dedicated machine, `645a3e6` passed `headroom` twice in three runs, with a p99 ack of 4.2 and 2.5 ms. The first was invalid, with a generator
delay of 3.4 ms and an ack of 9.1 ms, while the host was contended. `c84b94f`, whose idle generators wait for their pulse (`executor-event-loop.md`),
passed three of three: 4.8, 3.2 and 2.7 ms, with a generator delay of 1.6, 1.0 and 0.8 ms.

## The soak on one machine

`soak.toml` ran on `718255c` beside builds and tests, so it was invalid for its millisecond limits: a generator delay of 4.1 ms, a p99 ack
of 10.3 ms and a p99 read of 20.2 ms. It had no violation in 137 million reads. The p99 lag stayed between 3.37 and 3.43 s, a ledger node's
memory grew by at most 70 MiB after the fifth minute, and its disk stayed below 1,802 MiB.

`distributed/soak.toml`, which has standbys, programs and changing keys, ran on `6e359ec` with eight executors and `--share-cores`. Simulator sweeps and builds kept the load
average near 70, and the host withheld 2.5 cores on average and 9 at times. It was valid and passed: no violation in 138 million reads, no revert, no standby change, 99.96% of the ticks, and a p99 lag of 3.70 s.
The p99 ack was 72 ms. About 1,200 matches were interrupted without a fault, for up to 1.3 s. From the sixth minute on, a ledger node grew by 4 to 44 MiB, and an executor by 8 to 20 MiB.

A first attempt also had six concurrent builds beside it, at a load average of 150. The generator was up to 2 s late, and the load fell to a third within three minutes, so it was stopped without a report.

## Dedicated cores

`failover` missed its 5 ms and `trace-struct` was invalid, with 22 to 25 of 32 cores busy. In `failover`, the proxy threads ran for 4.7 s of each second and
waited in a run queue for 1.8 s, and the executors for 4.9 and 1.4 s. The earlier trials had pinned threads, but let the others run on the same cores.
Affinities were changed every 4 s of one run of `91b53fd`. Each cell is the range of the p99 of single seconds over two turns, in ms.

| Pinned | Other threads | `failover`: ack | Generator's delay | `trace-struct`: ack | Generator's delay |
|---|---|---|---|---|---|
| Nothing | | 5.3 to 7.4 | 1.0 to 1.5 | 7.6 to 11.6 | 3.5 to 5.2 |
| Generators and executors | Anywhere | 6.0 to 8.7 | 1.4 to 3.3 | 8.0 to 10.1 | 3.9 to 4.7 |
| Executors | On the other cores | 4.2 to 6.1 | 1.0 to 2.0 | 7.9 to 9.6 (one turn) | 4.3 to 4.8 |
| Generators and executors | On the other cores | 3.3 to 5.0 | 0.5 to 0.6 | 2.0 to 2.7 | 0.5 to 0.6 |
| **Also the proxies** | **On the other cores** | 2.2 to 4.5 | 0.5 to 0.6 | No proxies | |

So the tails belonged to the shared machine, and the harness now dedicates cores. The whole of `failover` then had an ack of 2.7 ms, with six proxy threads instead of eight.
This is no gain of the product: figures in milliseconds from before and after it cannot be compared. It has a price. With 15 cores left, the ledger nodes of
`trace-struct` had a lag of 1.2 to 1.4 s against 0.85 to 1.3 s, and reads of 13 to 19 ms against 11 to 19 ms.

Considered for the proxies: dropping packets with a socket filter, through `pidfd_getfd`. It would remove them from the path, but a container's default seccomp profile
refuses that call, and delays and bandwidth limits would still need the proxies.

## Dedicated cores on a contended host

They do not help when the host withholds the cores themselves. Every run of one series on `5f0cb22`, with nothing else on the machine:

| Scenario | Cores withheld | Ack p99, ms | Generator's delay, ms | Result |
|---|---|---|---|---|
| `failover-players` | 0.2; 1.2 | 2.7; 8.6 | 0.6; 1.0 | Passed; failed |
| `rebalance` | 0.3; 2.0 | 3.9; 6.3 | 0.6; 1.5 | Passed twice |
| `restart` | 1.1; 4.2 | 2.5; 15.2 | 0.9; 5.3 | Passed twice |
| `one-core-guarded` | 2.0 | 4.5 | 0.8 | Passed |
| `trace-json` | 2.0 | 8.8 | 3.0 | Invalid, with a lag of 0.63 s |
| `peak-rewrite` | 2.6 | 5.7 | 2.0 | Failed |
| `program` | 4.7; 2.9; 3.5 | 22.8; 10.1; 7.3 | 5.0; 2.3; 2.8 | Invalid |
| `headroom` | 4.0 | 20.7 | 6.8 | Invalid |
| `peak-strict` | 4.1 | 12.7 | 4.2 | Invalid |
| `peak-hot` | 5.2 | 5.9 | 2.2 | Invalid |

Every limit other than those in milliseconds was met. No older commit ran in between, so the series does not exclude a loss in the product's own latency.

Earlier runs on part of the machine, beside other load, mostly failed. On half of the cores, `failover-players` failed twice with acks of 55 to 61 ms, and `rebalance` passed once and
failed once, with 128 matches not granted in its warm-up. On 12 cores at a load average of 100, neither passed.
