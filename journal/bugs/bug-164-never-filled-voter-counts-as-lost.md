# Bug 164: a voter that had never received an entry counted as a lost disk

- **Found by** the simulator, with the seeds 1683, 7111 and 20966 of `f4c10b3`.
- **Symptom.** A voter is cut off in the chain's first second. Two others later lose their disks, and no leader remains. The ledger stays down, although only two disks were lost.
- **Cause.** Every empty log counted as a lost one once the chain had started.
- **Fix.** A disk counts as lost if it has no term. Each voter stores one at the chain's first start, before the first election. A voter that has lost its disk now records that before its first term, instead of before its first entry.
- **Remains.** A voter that answered the first polls and was cut off within the same milliseconds has stored no term, and cannot be told from an empty disk. Nor can one that was installed again with `started/CHAIN_ID` before it had an entry. Each counts as one of the two empty disks.
- **Tests.** `voter_that_has_never_received_an_entry_does_not_count_as_a_lost_disk`, `wiped_voter_that_has_stored_only_a_term_counts_as_a_lost_disk`.
