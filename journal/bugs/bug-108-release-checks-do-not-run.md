# Bug 108: nothing runs the congestion check, and no release run is recorded

**Found by** a review of the checks. **Partly fixed.**

**Cause.** `scripts/check-congestion` was in no suite. Its queue of 300 ms delays packets, and a drop by the sender's own queue is no loss to TCP.

**Fix.** `.ci/release` runs it twice: as it was, and with `LOSS_PERCENT=2`, which drops packets on input and fails below 1,000 drops.
It compares latencies, so it needs an idle machine and stays out of `.ci/run`, where the `history/lossy-congestion-*` cases drop packets.
One run with loss, of the development build on a busy machine, passed: 2,265 drops, no revert, no standby change, and a longest pause of 4.7 s.

`.ci/release` also stopped at its first failed part. It now runs all of them, and prints the result and the duration of each.

**Open.** No complete run of `.ci/release` is recorded. A second run with loss, of the development build at a load average above 100 on 32 cores, had no revert, and failed with
one needless change of a standby and a protected fraction of 0.9948. That is probably bug 99. For 0.2.0 the parts ran [separately](../long-runs.md#the-parts-of-cirelease-for-020), and that check passed once.

| Part | Estimate for 32 idle cores | Basis |
|---|---|---|
| `.ci/run` | At most 90 minutes | Its limit |
| `scripts/test-full-size` | 1 hour | The script's own figure |
| `scripts/check-congestion`, twice | 4 minutes and a release build | 100 s each |
| `scripts/check-injected-bugs` | 2 hours | About 20 s for each of 68 patches, and 3,000 seeds and the scripted tests for each of 19 |
| 100,000 seeds | 1 to 2 hours | 1.1 to 2.1 core-seconds each |

**Tests.** The case `checks/release-run-is-not-recorded` is expected to fail until `long-runs.md` has the summary of a run in which every part passed.
`standbys/lossy-congestion-removes-standbys` shows the needless standby changes.
