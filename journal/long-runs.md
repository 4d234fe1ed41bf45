# Long runs since `310bec8`

All ran on one 32-core machine beside other work, at load averages of 10 to 130. So they test correctness, and give no figures.
`b4c64390` is the last change of the product. It differs from `dd2522a3` by the undone fix of bug 277.

| Check | Commit | Result |
|---|---|---|
| `faults/`: `quick`, `unusual-matches`, `all-voters`, `congestion`, `executors`, `followers`, `leader`, `random-standbys`, `random`, with `--share-cores` | `f4c10b3` | Pass |
| `faults/`: `election`, `outage`, `rolling-restart`, the three `recovery-*` and the five `failover-*` | `74aae873` | Ten pass. `failover-one-way` is invalid because its generator was late, and misses only its limit for acks. |
| Simulator, 14,000 seeds from 1000000 | `1cdb9f88` | 4 fail: bugs 280 and 281, and two [false alarms](bugs/bug-105-simulator-excuses-too-much.md#false-alarms) |
| Simulator, 16,000 seeds from 1100000 | `dd2522a3` | 5 fail: three false alarms, the cost of bug 285, and a [lead](open-work.md#leads) |
| Simulator, 4,000 seeds from 1200000 | `b4c64390` | Pass |
| Injected bugs, with 300 seeds each | `1cdb9f88` | All 87 are detected, 22 of them only by scripted tests. The controls pass. |
| Independent check, 150 matches, seeds 336 and 353 | `ebc0d456` | 38 of 38 |
| Independent check, 150 matches, seeds 333 and 9119 | `dd2522a3` | 38 of 38 |
| The independent tests' original 174 scripts | `dd2522a3` | 164 pass, and five show bugs 42, 62, 68, 95 and 98. The other five no longer fit the product, and their replacements in `tests/cases` pass. |
| Upgrade from `310bec8` under load, from crashed directories, and from backups: seven variants | `dd2522a3` | Nothing committed is lost |
| `scripts/test-full-size`, except `utilization` | `74aae873` | All 3 pass |
| Its 4 `utilization` tests, which need idle cores | `74aae873`, `b4c64390` | All fail at a load average near 30. Near 12, two pass, one passes one of two runs, and one fails both ([bug 287](bugs/bug-287-admitted-matches-miss-ticks.md)). |
| The README's demo in a fresh clone | `b4c64390` | Pass |

## Recovery, the connected clock, withdrawn revokes, resumable uploads and program replacement together

| Simulator | Commit | Result |
|---|---|---|
| 3,850 seeds from 5000000 | `838fd3e8` | 2 fail: 5003546 ([bug 321](bugs/bug-321-revoke-reverts-protected-match.md)) and 5001154 ([bug 322](bugs/bug-322-deferred-read-withholds-ping.md)) |
| 24 seeds from 1, with `ledger_kill`, `ledger_power` and `executor_kill` | `838fd3e8` | Pass. Bug 311 stays open. |
| 700 seeds from 5004000 | `838fd3e8` with the two corrected checks below | Pass |
| 300 seeds from 5200000, with `executor_outage`, `cut_from_clients`, `client_outage`, `out_of_memory`, `executor_slow_link`, `executor_kill` and `false_suspicion` | The same | Pass |
| Seed 3073 | `a23f796c` | A program never switches after a withdrawn revoke. It passes with `f73fbc9c` applied. |
| Seed 3328 | `a23f796c` | A false alarm of P6: a partition of the primary caused a promotion, and the promoted standby was killed 0.3 s later. The check now counts that partition. |
| Seed 229, with `executor_outage` | `838fd3e8` | A false alarm of P4: the executor renewed its lease in the 21 ms between two cuts, which no sample covered. One now precedes each delayed fault. |

The injected bugs were not run against the corrected checks.
