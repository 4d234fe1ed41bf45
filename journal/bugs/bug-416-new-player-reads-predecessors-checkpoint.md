# Bug 416: a slot's new holder read the previous player's records in a predecessor's checkpoint

- **Found by** the independent test of audiences: `privacy/new-player-reads-predecessors-checkpoint`.
- **Cause.** A token's generation was compared only with the latest delegation, and its `readable` then applied to every row of the name.
- **Fix.** For a row that has a successor, a filtered token of a reset slot is anonymous if the row has an earlier generation. The same holds for the row's list of keys.
- **What failed.** For a reset that precedes the resume, the row's `unopened_slots` of bug 500 also decided. But a checkpoint does not say which generation has opened a slot. The next holder of a released slot starts no epoch, so a revert closed his handle (`privacy/revert-closes-new-holder-of-reset-slot`), and the old player's late epoch counted as the new one's open. That part is undone.
- **Open.** After a reset that precedes the resume, the new holder reads the predecessor's checkpoint: `privacy/late-checkpoint-shows-new-player-previous-hand`. A fix needs the generation in the checkpoint, and so a new transaction version.
- **Test.** `new_holder_of_a_slot_reads_only_the_predecessors_that_it_has_opened`.
