# Bug 108: nothing runs the congestion check, and no release run is recorded

**Found by** a review of the checks. **Partly fixed.**

**Cause.** `scripts/check-congestion` was in no suite. Its queue of 300 ms delays packets, and a drop by the sender's own queue is no loss to TCP.

**Fix.** `.ci/release` runs it twice: as it was, and with `LOSS_PERCENT=2`, which drops packets on input and fails below 1,000 drops.
It compares latencies, so it needs an idle machine and stays out of `.ci/run`, where the `history/lossy-congestion-*` cases drop packets.
One run with loss, of the development build on a busy machine, passed: 2,265 drops, no revert, no standby change, and a longest pause of 4.7 s.

**Open.** No complete run of `.ci/release` is recorded. It takes hours on an idle machine.
