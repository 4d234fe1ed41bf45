# Bug 372: a restart during a registration did not end the recoveries

- **Found by** the simulator's check of recoveries.
- **Cause.** The process died before it learned of its new lease. That lease held the offers, and the restart named only the previous one.
- **Fix.** The lease file records the process's first lease, by which the ledger identifies it, and a restart ends every lease of that process. The file proves that the process is dead, so P2 holds.
- **What failed.** The first fix kept the last lease in the file, and ended leases in the ledger's table of holders. Seed 24 showed that the table can forget one before its process registers again.
- **Test.** `restart_during_a_registration_closes_the_recovery`. The simulator no longer excuses it.
