# Bug 98: two executors that were cut from each other exchanged their matches

- **Found by** the reading of documented limits, and reproduced on real processes.
- **Symptom.** Each took the other's matches. When one then died, the matches that had started on the healthy one reverted.
- **Cause.** Writers reach both, so both waited the same 75 ms, and the standby usually asked first.
- **Fix.** A primary that its writers reach does not wait.
- **An assumption of the guarantees.** The matches of the executor that dies have no standby by then, and revert. `bug-68-faulty-executor-removes-partner.md` proves that no rule avoids that: the cut forces one executor to acknowledge alone before anything shows which one will die. To give all groups to one executor would lose all matches in half of the runs, instead of half in each.
- **Tests.** `leaves_the_group_with_its_primary_when_clients_reach_both_of_two_executors`; the case `standbys/two-executors-partition-then-crash`.
