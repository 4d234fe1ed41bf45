# Bug 85: idle matches with long intervals closed admission

- **Found by** a review of the executor, and then reproduced.
- **Symptom.** 900 matches with a checkpoint interval of an hour each changed 128 KiB once. The idle ledger then refused every new delegation.
- **Cause.** A round of checkpoints counted each changed delegation in full, although these need one in every 30 rounds.
- **Fix.** Until it is due, such a delegation counts by the ratio of `max_checkpoint_interval_s` to its interval.
- **Tests.** `counts_a_long_interval_in_a_part_of_the_rounds_until_it_is_due`; the case `limits/long-intervals-close-admission`.
