# Bug 95: repeated elections stretch the 15 s

- **Found by** the simulator and the fault suite, with successive leaders killed and restarted.
- **Symptom.** A dead executor's records were locked for 16.0 s.
- **Cause.** One cause is avoidable. A voter that restarted during an election got four answers without a leader, and took the next term. That refused the others' pre-votes, or deposed their winner.
- **Fix.** If three peers answer that they have recovered, the first round of polls lasts 3 s, and a candidate's announcement starts it again. The voter then normally joins through the winner's barrier. The rules are unchanged, and only apply later.
- **Cost.** If those three cannot elect a leader, the restarted voter helps 3 s later.
- **Remains.** Each further death of a leader still adds an election. Nothing is writable without a commit, and counting that time would revert healthy executors.
- **Measured.** With four deaths and 20% loss, 9 of 10 rounds took 11.1 to 14.3 s, and one 16.8 s. In five traced rounds, 18 of 20 elections took 0.8 to 1.4 s, about the election timeout, and the others 1.8 and 2.8 s. The last leader then needed 3.1 to 4.3 s.
  Counting the elections toward the TTL could save at most the difference to that leader's grace of 2.4 s, and would leave a healthy executor less than its permitted pause of 3 s after an outage. It was not built.
- **No bound holds for any number of deaths.** A silent leader is replaced only after a timeout, in which nothing commits, and each successor can die before its first block.
- **Tests.** `restarted_voter_does_not_disturb_the_election_of_the_others`. The case `leases/repeated-elections-delay-revert` shows what remains.

## The final fix

The [connected clock](../connected-clock.md) replaced the leader's own measurement of silence, and fixed what remained. Its tests are `counts_the_time_of_elections_toward_an_expiry`. The simulator counts every election toward a lease's 15 s.
