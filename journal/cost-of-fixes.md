# What the fixes since `310bec8` cost

Each bug's file has the cost that its fix has under faults. This page has the limits that they added, and their sum on the standard loads.

## Limits that the fixes added

| Bug | `310bec8` promised | Now |
|---|---|---|
| [56](bugs/bug-56-lagging-voter-never-catches-up.md) | 50 GiB of disk at the default state limit | 66 GiB: the leader's log may grow by a snapshot's size while a peer catches up. |
| [62](bugs/bug-62-congestion-reverts-matches.md) | A standby as soon as an executor registers | Its copy waits while a checkpoint with a deadline competes for the link. |
| [72](bugs/bug-72-call-within-fuel.md), [218](bugs/bug-218-long-call-at-default-limits.md) | Only fuel, memory and stack limit a call, so it has one result on every executor. | Above 1 million fuel a call also traps after 2 s, without an effect. Whether it does depends on the host. |
| [181](bugs/bug-181-payments-ignore-state-limit.md) | About 8,000 payments per block | Proportionally fewer below a `max_state_bytes` of 11 GiB, and at least 1,024 |
| [206](bugs/bug-206-standby-beyond-250-ms.md) | A promotion after 250 ms to 1 s of silence | Up to one round trip later, just after an attachment or a switch |
| [215](bugs/bug-215-grant-never-loads.md) | An executor revokes only a reported delegation. | It also revokes one that it cannot load. |

## Method

`310bec8` and the newer commit were built with `cargo build --release --locked -p leasehold` on one otherwise idle 32-core AMD EPYC virtual machine.
They ran `leasehold bench FILE --report REPORT` alternately, three times each. Each cell is the range of the three runs.

## `02142e6`

All 12 reports are valid and pass, with no violation, revert or lost tick.

| Scenario | Figure | `310bec8` | `02142e6` |
|---|---|---|---|
| `peak-hot` | p99 commit lag | 3.26 to 3.28 s | 3.28 s |
| | p99 ack | 1.41 to 1.54 ms | 1.39 to 1.49 ms |
| | p99 read | 6.5 to 10.0 ms | 6.5 to 6.8 ms |
| | Executor cores | 3.38 to 3.50 | 3.35 to 3.47 |
| `failover` | p99 commit lag | 3.64 to 3.65 s | 3.65 to 3.67 s |
| | p99 ack | 2.9 to 3.2 ms | 3.0 to 3.8 ms |
| | Longest pause | 0.70 to 0.72 s | 0.70 to 0.71 s |
| | Executor cores | 5.87 to 5.94 | 5.80 to 6.06 |

Three runs resolve no cost. The two outliers, 10.0 ms and 3.8 ms, are from the runs that waited longest for the host's processors.

These runs have fast disks and no delay between voters. At a round trip of 400 ms, the fix of bug 96 doubles the block time.

## `f2075df4`

No run had a violation or a healthy revert. The host was contended in the first two rounds, so 8 of the 18 runs are invalid. Each cell has the valid runs, and then all three.

| Scenario | Figure | `310bec8` | `f2075df4` |
|---|---|---|---|
| `trace-struct` | Valid runs, and those that pass | 1, 0 | 1, 0 |
| | p99 commit lag (limit 0.8 s) | 0.84 s; up to 1.75 s | 0.95 s; up to 2.28 s |
| | p99 ack | 3.1 ms; up to 25 ms | 2.9 ms; up to 216 ms |
| `one-core` | Valid runs, and those that pass | 3, 1 | 2, 2 |
| | p99 ack (limit 5 ms) | 1.9 to 11.1 ms | 2.4 to 4.4 ms; up to 885 ms |
| | Executor cores | 0.74 to 0.89 | 0.79 to 0.86; up to 0.97 |
| `peak-joins` | Valid runs, and those that pass | 1, 1 | 2, 0 |
| | p99 join (limit 1.0 s) | 0.70 s; up to 0.87 s | **1.16 to 1.18 s**; up to 1.42 s |
| | p99 commit lag | 6.03 s; up to 6.23 s | 6.09 s; up to 6.29 s |

A join now waits for its checkpoint (bug 148), so `peak-joins` misses its limit. In the one quiet round, executors used 4 to 8% more processor time.
That and the lag of `trace-struct` rest on one pair of runs each.

## `74aae873`

No run had a violation, a healthy revert or a lost tick. The host was contended in the second round, which made one run of each commit invalid. Each cell has the valid runs.

| Scenario | Figure | `310bec8` | `74aae873` |
|---|---|---|---|
| `failover` | Valid runs, and those that pass | 3, 3 | 2, 1 |
| | p99 ack (limit 5 ms) | 3.0 to 3.2 ms | 3.1 and **5.3 ms** |
| | p99 commit lag | 3.64 to 3.65 s | 3.65 to 3.70 s |
| | Longest pause | 0.67 to 0.73 s | 0.71 to 0.74 s |
| `storm` | Valid runs, and those that pass | 2, 2 | 3, 3 |
| | Until the records are writable | 6.23 to 6.25 s | 6.23 to 6.26 s |
| | Until the matches resume | 6.21 to 6.24 s | 6.54 to 6.55 s |
| | p99 ack | 1.3 to 1.4 ms | 1.4 ms |

Matches resume 0.3 s later. The cause of that, and of the one ack of 5.3 ms, was not investigated.
