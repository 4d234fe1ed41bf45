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

## The parts of `.ci/release` for 0.2.0

These are separate runs, side by side on 32 cores that other work kept at the load average in the table. So [bug 108](bugs/bug-108-release-checks-do-not-run.md) stays open.

| Part | Commit | Seconds | Mean load | Result |
|---|---|---|---|---|
| `release` | `87d9b86c` | 4,614 | 233 | Pass: every package, arm64, Windows, the old glibc and the three git installs |
| `timing-dependent-cases`, four at a time | `87d9b86c` | 1,525 and 146 | 232 | 31 of 32 give their expected results. `leases/blocked-udp` shows [bug 376](bugs/bug-376-slow-leader-hands-over.md), which is fixed. |
| `loads`, two at a time | `87d9b86c` | 1,643 | 235 | 21 of 26 pass. The other five pass after the repairs below. |
| `load-scenarios`, with `--share-cores` | `87d9b86c` | 1,892 | 158 to 331 | 1 of 8 passes: see below. None has a wrong answer or a healthy revert. |
| `fuzzers` | `87d9b86c` | 305, 481 and 302 | 245 to 466 | [Pass](fuzzing.md#the-decoders-of-020) |
| `full-size` | `87d9b86c` | 40, 792 and 301 | 157 to 277 | 4 of 7 pass. Three `utilization` tests fail, which need idle cores ([bug 287](bugs/bug-287-admitted-matches-miss-ticks.md)): 84 to 98% of the ticks ran in two, and one executor was just over 20% above the mean in the third. |
| `congestion` | `87d9b86c` | 95 | 272 | Pass |
| `congestion-with-loss` | `87d9b86c` | 95 | 283 | Pass, with 2,799 drops and no standby change. The case of bug 99 failed in the same hour. |
| `injected-bugs`, cut short | `5eb34c84` | About 4,100 | 220 | With 12 seeds instead of 3,000, the simulator detects 78 of 151, and the control passes. 71 are undecided, because their scripted tests did not run to a result. One did not finish. `feed-behind-grants` no longer compiled, and now does. |

| Failure | Cause | Change |
|---|---|---|
| `loads/system-faults`: 1,357 times two states at one height | Added keys are now private by default, so anonymous reads lacked them. | The workload declares them public. |
| `loads/filtered-subscriber-check`: a restarted voter exits | The script restarted it while its old process was a zombie, which can still hold its ports. | It uses `stopNode`. |
| `loads/memory-under-churn`: 153 bytes per match | Executors keep the memory of each training of a model, and one ran at 570 s. Over 1,500 s the growth was 23 bytes, and without models 3. | They return freed memory: 10 bytes, against the same limit of 100. |
| `loads/proxy-cost`: matches through nginx start late | Probably starvation: its generator was 44 to 78 ms late. In a scheduling group of its own it passed, at a p99 ack of 11 ms or less. | None |
| `loads/backend-load` | Its example program had not been built. It passed with the debug build of that. | None |
| `scripts/test-full-size` could not pass | It ran the upgrade test without the next release. | It skips that test, which `scripts/test-upgrades` runs. |
| `large-matches` and `drain-all-strict`: `late_revert` after a drain | A false alarm: the executors kept serving, and the budget needs over 15 s for those hand-backs. | `bench` no longer counts a served drain. They have not run since. |
| The other five scenarios: too few matches start within the warm-up | Starvation: their generators were 4 to 51 s late. Their faults began before all matches had started. | None. They need an idle machine. |
