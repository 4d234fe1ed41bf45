# Bug 106: the simulator never reached a refused checkpoint

- **Found by** the review of the checks.
- **Symptom.** No seed made the ledger refuse a checkpoint. It also compared a watch block with itself, and now compares it with a listing.
- **Cause.** No fault produced a wrong checkpoint.
- **Fix.** `fault.executor_corrupt_checkpoints` inverts a bit of the checksum in one delegation's checkpoints. The commit is signed again where it reaches a voter, and the executor's feed gets the original ID.
  The ledger must refuse exactly those checkpoints, and the executor must revoke that delegation after three. The new fault changes the run of every seed.
- **What failed.** Altering commits where they leave the executor missed those that are sent in parts, so that both forms of a repeated commit were included.
- **Tests.** The injected bugs `refused-checkpoint-confirmed` and `refusals-without-revoke`.
