# Bug 118: moves multiply quota usage without a bound, and resumes are then refused

- **Found by** the independent test of executors and checkpoints, on `310bec8`, to which line numbers refer.
- **Symptom.** 100 matches hold 46 MiB under a quota of 64 MiB, and change their records without any growth. Two rolling restarts of two executors (SIGTERM only) take the usage to 69, 115, 161 and 207 MiB, for 10 minutes. If an executor crashes meanwhile, `resume` gets `quota_exceeded`. With `autoResume`, all 100 matches stayed ended, and `Delegation.resume()` only said "timed out: waited 30000 ms for a snapshot".
- **Cause.** A moved predecessor keeps its row for `RESUMABLE_BLOCKS` (`ledger-state/src/execute/life_cycle.rs`, `end_delegation`), although nothing was rolled back to it. It is charged for every value that it changed (`ledger-state/src/delegation.rs:137`), beside the successor's full charge. Commits (moves) skip the quota check (`execute/quota.rs:31`), as do reassignments, and no allowance covers this growth. A resume doubles the charge likewise.
- **Open.** Fix idea, untried: stop charging a moved predecessor for values that no rollback needs.
- **Test.** The case `executor/moves-multiply-quota-usage`.
