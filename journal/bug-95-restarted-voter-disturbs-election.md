# Bug 95: repeated elections stretch the 15 s

- **Found by** the simulator and the fault suite, with successive leaders killed and restarted.
- **Symptom.** A dead executor's records were locked for 16.0 s.
- **Cause.** One cause is avoidable. A voter that restarted during an election got four answers without a leader, and took the next term. That refused the others' pre-votes, or deposed their winner.
- **Fix.** If three peers answer that they have recovered, the first round of polls lasts 3 s, and a candidate's announcement starts it again. The voter then normally joins through the winner's barrier. The rules are unchanged, and only apply later.
- **Cost.** If those three cannot elect a leader, the restarted voter helps 3 s later.
- **Remains.** Each further death of a leader still adds an election. Nothing is writable without a commit, and counting that time would revert healthy executors.
- **Tests.** `restarted_voter_does_not_disturb_the_election_of_the_others`. The case `known/repeated-elections-delay-revert` shows what remains.
