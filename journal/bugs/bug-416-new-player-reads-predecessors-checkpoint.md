# Bug 416: a slot's new holder read the previous player's records in a predecessor's checkpoint

- **Found by** the independent test of audiences: `privacy/new-player-reads-predecessors-checkpoint`.
- **Cause.** A token's generation was compared only with the latest delegation, and its `readable` then applied to every row of the name.
- **Fix.** For a row that has a successor, a filtered token of a reset slot is anonymous if the row has an earlier generation. That misses a reset that precedes the resume, so from block version 7 a row also records the slots that nobody has opened since their reset (`tracks_unopened_slots`). The same holds for the row's list of keys.
- **Test.** `new_holder_of_a_slot_reads_only_the_predecessors_that_it_has_opened`, for four times of the reset in both versions.
- **Cost.** A row has one added field. A holder that only observes a reset slot is told of a rollback without its state, once the match has resumed.
