# What the fixes since `310bec8` cost

Each bug's file has the cost that its fix has under faults. This page has their sum on the standard loads.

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
