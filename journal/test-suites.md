# Quick tests, one launcher, and the duration of CI

No test ran between an edit and a CI of 29 minutes. The 337 cases had seven launchers, and directories named after their finders.
CI ran 23 of them and ignored the results, and no job ran `tests/cases/loads`.
All durations below are from 32 cores under a load average of 50 to 180, so they are upper bounds.

## The quick tier

All Rust test binaries outside `crates/cli` take about 130 s in sequence, and 100 s of that is in four binaries. So the tier is "everything that starts
no cluster" rather than a list of crates, which would go stale. With the binaries in parallel it takes 35 s after the build.

- `-p CRATE` changes the features, and rebuilds wasmtime. Every command therefore has `--workspace`, and selects targets with `--lib` and `--test NAME`.
- Cargo selects by name alone. `--test operations` also ran the cluster tests of that name, for 100 s. The script now refuses a shared name.

## One launcher

A script converted the cases on their syntax trees. The launchers differed in ways that a case could depend on, and each became an option or a default:

| Difference | Now |
|---|---|
| Four ignored unhandled rejections, and two had a timeout of 170 s | Options of `runCase`. The default is to fail on a rejection. |
| Two `waitUntil` retried after an exception | The option `retriesErrors` |
| Polls every 50, 100 or 200 ms | 50 ms, and 200 ms where a poll starts a process |
| The chain restarted on empty disks; an MTU of 1,500; a bridge | The options `genesis`, `mtu` and `bridge` |
| Five shapes of a verdict | `{ hasPassed, message }`. Anything else is an error. |

One default for all would have been shorter, but ignoring rejections or exceptions everywhere weakens the cases that did not, and ignoring none makes the others flaky.

On the unchanged product, 335 of the 337 converted cases gave their earlier verdict or, if intermittent, `PASS` or `FAIL`, and 43 of 43 sampled controls passed.
One conversion had lost an `await`, which gave `ERROR`. The case of bug 293 showed that bug in 2 of 4 runs on either launcher.

## Timing-dependent cases

They have a required rate in `timing-dependent.txt`, and run in `.ci/release`. Retrying them in CI would have hidden a regression that fails half of the runs,
and would have kept 930 s of the cases' 9,500 s. A case of an open bug must show it once in ten runs, which detects both a fix and a broken set-up.
The first run found one: `watches/prefix-watches-scan-every-match` was listed under bug 53, but covers its fixed part and passed 10 of 10 runs.

## The loads

`watch-fails-at-revert-storm` was a copy of the case, and is deleted. The other 25 each have their own checker, and run in `.ci/release`.
Their first run showed that three had decayed:

| Load | Failure | Change |
|---|---|---|
| `backend-load` | A restarted executor was gone, and the load had discarded its log. It restarted a node as soon as that was a zombie. | It uses the launcher, which waits until the process is reaped, and it reports each exit. |
| `token-life-cycle-check` | It expected `unauthorized` from a handle that is documented to close with `CheckpointExpiredError`. | It accepts that error, only after a revert and for a token that has ended. |
| `memory-under-churn` | 1,216 B per match between 85 and 170 s, and as much on release 0.1. An executor grows from 9 to 20 MiB until 270 s, and then stays there. | It runs for 600 s, with the same limit. |

The eight scenarios in `loads/scenarios` load without an error, but no run of them is recorded.

## The critical path of CI

| Step | Before | Source |
|---|---|---|
| Builds | About 6 minutes | The remainder of the 29 |
| Cases, 8 at a time | 20 minutes | 9,500 s in total |
| Beside them, in sequence: Rust, the packages and `npm test` | About 15 minutes | The cluster tests need 2,600 s in total, 8 at a time, and binary after binary. |
| Afterwards: the Node package and the HTTP specification | Over 1 minute | 49 s for the latter |

A case uses about 0.25 cores on average (110 cases, sampled every 2 s, which misses short processes), and no case that CI runs failed under the load above.
So 12 run at once. The Rust tests have their own network namespace, and the SDKs' suites run beside them on a copy of the binary.
More jobs would gain little: the Rust tests take about 10 minutes, and so does the longest case.
