# Bug 574: a new primary discarded a member that had just reverted

- **Found by** the independent test of recovery, from the code, and the analysis of bug 61.
- **Cause.** A recovery named only the primary. If that died, or learned of a switch before the revert, only its standby had the state.
- **Fix.** From block version 7 (`recovers_through_standbys`), a promotion or a switch makes the new primary the second holder of the group's open recoveries. Its feed names them, and it retains those members for 40 blocks. It gets the offer when the old primary declines or loses its lease.
- **Tests.** `standby_recovers_a_match_that_reverted_before_its_promotion`, `recovers_a_match_whose_group_switches_before_its_primary_learns_of_the_revert`.
- **What remains.** A primary that has learned of the revert removes the member from its standby. Its death before the recovery then rolls the match back: `standby_recovers_a_match_whose_primary_dies_after_learning_of_the_revert`.
