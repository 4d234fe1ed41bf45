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

`docs/performance.md` has the alternating runs on `c84b94f`, where 8 of 9 passed. The series before it, on the code of `89e2020` and a quieter host,
passed 9 of 9 with the same commit lags, a p99 ack of 1.3 to 2.1 ms and a p99 read of 5.0 to 8.5 ms. The acks of the quiet runs are about 0.4 ms
higher now, because an idle generator reads its sockets only at its pulse.
