# Bug 106: the simulator never reaches a refused checkpoint

- **Found by** the review of the checks.
- **Symptom.** No seed makes the ledger refuse a checkpoint. Its comparison of a watch block with itself is replaced.
- **Cause.** No fault of the simulator produces a wrong base.
- **Open.** Not tried. The executor's engine tests cover the refusals.
- **Tests.** None.
