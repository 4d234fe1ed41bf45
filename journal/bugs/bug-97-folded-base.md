# Bug 97: only a checksum fenced a checkpoint's base

- **Found by** the review of documented limits. No wrong acceptance was observed.
- **Cause.** A sole writer's periodic checkpoint had its base sequence only in its 32-bit checksum, so one wrong base in 2^32 would pass. Bugs 6 and 7 showed that wrong bases occur.
- **Fix.** The short form has the base sequence again. A marker byte, which no earlier executor could produce, tells it from the folded form of old blocks.
- **Cost.** Usually 2 bytes per checkpoint, and 1 per commit.
- **Tests.** `names_the_base_sequence_in_every_checkpoint` and `keeps_the_base_sequence_of_a_short_form_beside_folded_ones`.
