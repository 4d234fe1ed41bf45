# The baseline

The tag `baseline` is commit `7ef0de5`, the first at which the three peak scenarios ran end to end. One run of
each unchanged scenario file, on a 32-core AMD EPYC virtual machine that ran nothing else:

| | `peak-hot` | `peak-rewrite` | `peak-strict` |
|---|---|---|---|
| `violations`, `healthy_reverts` | 0, 0 | 0, 0 | 0, 0 |
| `tick_fraction` | 0.9998 | 0.9998 | 0.9998 |
| `updates_per_s` | 19.99 M | 20.00 M | 20.00 M |
| `commit_lag_p99_s` (floor) | 3.43 (2.9) | 17.08 (15.6) | 21.41 (20.0) |
| `commit_lag_s` | 3.66 | 17.96 | 22.02 |
| `applied_p99_ms` | 2.56 | 1.94 | 1.71 |
| `read_p99_ms` | **16.4** (limit 15) | 9.4 | 8.1 |
| `direct_write_p99_s` | 0.49 | 0.47 | 0.46 |
| `handback_p99_s` | 0.49 | 0.44 | 0.44 |
| `executor_cpu_cores` | 3.06 | 2.94 | 2.95 |

The baseline already has deltas, credits and classes. Full-state checkpoints in round robin would have been
replaced at once, and the wire format had to be right for the final scheduler anyway. So the gains
of those mechanisms are measured by removing them, not against this tag.

## Two comparisons with the result

[The runs of `a4b9bbc`](runs-of-a4b9bbc.md) have the alternating runs on `c84b94f`, where 8 of 9 passed. The series before it, on the code of `89e2020` and a quieter host,
passed 9 of 9 with the same commit lags, a p99 ack of 1.3 to 2.1 ms and a p99 read of 5.0 to 8.5 ms. The acks of the quiet runs are about 0.4 ms
higher now, because an idle generator reads its sockets only at its pulse.

## `a4b9bbc` and `17d7c22`, alternately

Three runs each, with a warm-up of 32 s and a window of 20 s, and `one-core` on two executor cores. `17d7c22` has the shared SDK core, and also byte limits, standbys, changing
keys, models and programs, so the difference is not attributed to one of them. The aim was 5%, which the executor's CPU time misses.

| | p99 lag, s | p99 ack, ms | p99 read, ms | Executor cores | Passed |
|---|---|---|---|---|---|
| `peak-hot`, `a4b9bbc` | 3.35, 3.29, 3.30 | 2.87, 1.98, 2.20 | 25.6, 7.6, 8.0 | 2.81, 2.84, 2.83 | 2 of 3 |
| `peak-hot`, `17d7c22` | 3.29, 3.31, 3.29 | 1.91, 5.57, 2.02 | 7.6, 12.0, 7.4 | 3.04, 2.99, 2.99 | 2 of 3 |
| `one-core`, `a4b9bbc` | 3.29, 3.31, 3.31 | 1.98, 2.08, 2.13 | 7.3, 7.6, 7.8 | 0.61, 0.66, 0.71 | 3 of 3 |
| `one-core`, `17d7c22` | 3.33, 3.31, 3.31 | 2.22, 2.14, 2.19 | 7.9, 7.6, 7.8 | 0.72, 0.73, 0.72 | 3 of 3 |

Each failed run was on a contended host: its virtual CPUs waited 25 and 43 s, against 1 to 13 s in the others. In the engine alone, a transaction of 50 updates
takes 1.03 to 1.05 times as long as before, one of a single update 1.12 to 1.28 times, and a guarded one half.
