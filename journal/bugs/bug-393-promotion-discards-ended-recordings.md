# Bug 393: a promotion discarded the recordings of matches that had just ended

- **Found by** the independent test of audiences.
- **Cause.** A standby uploaded an ended member's entries only on the primary's `EndRecording`. If the primary failed first, `take_over_group` dropped the members that the promotion did not name.
- **Fix.** Their recorders enter the outbox. They ended in the primary's term, so no other entries can have their indexes.
- **Tests.** `promoted_standby_uploads_a_match_that_ended_in_the_primarys_last_block`, and `recordings/promotion-discards-entries-of-ended-match`.
