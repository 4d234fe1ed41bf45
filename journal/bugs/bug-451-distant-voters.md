# Bug 451: no block committed with 0.4 s between the voters

- **Found by** an independent tester's measurement of block times.
- **Cause.** A new leader checked its quorum after 0.7 s, before the first answer could arrive. On a longer path, a candidate timed out in the same way.
- **Fix.** A candidate waits up to 2.25 s while fewer than three voters have answered. A new leader's first check waits for as long as its candidacy took. Blocks take two round trips, so a longer one is outside P4's assumption.
- **Cost.** A leader that is cut off directly after a slow election steps down up to 1.9 s later.
- **Tests.** `elects_a_leader_that_keeps_its_term_at_round_trips_of_up_to_2_s` and `consensus/distant-voters-commit-no-block`.
