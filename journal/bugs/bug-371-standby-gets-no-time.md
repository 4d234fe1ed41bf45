# Bug 371: an overload left a standby no time in a revoke

- **Found by** the simulator's P6, in seed 2118 of `3a15f44f`.
- **Cause.** Both executors shared the revoke's 15 blocks. A handover takes 5 to detect and 4 to complete, so none started after an overload of 7 blocks.
- **Fix.** A principal's revoke gives the standby [9 blocks of its own](../revoke-budget.md#the-standbys-own-time). In an automatic revoke, the last useful handover needs only 2 blocks of evidence,
  a later one still happens so that the standby holds the recovery, and three refusals hand over at once (seed 41010362 of `87d9b86c`).
- **Tests.** `crates/executor/tests/engine/hand_backs.rs`, and `extends_the_revoke_of_a_delegation_with_a_standby_as_far_as_15_s_allow`.
- **Second fix.** An overload from the promotion to the deadline still cost the match (seeds 50000268, 50007916 and 50016744). The revert of an owner's revoke is now [recoverable](bug-61-slow-disks-delay-revert.md#a-revokes-revert-is-recoverable): `returns_a_revoked_match_whose_standby_takes_over_during_an_overload`.
