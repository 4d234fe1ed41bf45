# Bug 55: with syncs of 700 ms, no election succeeded

- **Found by** the independent test of consensus.
- **Symptom.** After the leader's death, the four others raised their terms for ever.
- **Cause.** An election syncs the candidate's vote and then the others', which took longer than the timeouts of 0.8 to 1.2 s. A round trip of 400 ms also exceeds the 100 ms by which they differ, so votes split.
- **Fix.** Only timers changed. A voter's timer waits while it syncs a vote, and it reports that sync to its candidate. A candidate announces itself at once and while it waits, which restarts the others' timers.
  A pre-candidate withdraws for one with a better log or rank. A sync counts for 5 s, or twice the previous one, so a stalled disk delays one election.
- **Rejected.** Doubling the timeouts after each failed term. By estimate, syncs of 1.5 s need five terms and 40 s.
- **Cost.** A candidate whose disk stalls at that moment delays the election by 5 s.
- **Tests.** `one_term_suffices_for_an_election_with_slow_disks_and_long_round_trips`, `candidate_whose_disk_stalls_does_not_prevent_the_next_election`, and the case `consensus/slow-disks-prevent-every-election`.
