# Bug 290: executors that all lost the ledger rolled back every match

- **Symptom.** After 10 s without the ledger on all executors, 30 of 30 matches with standbys rolled back, although two running processes had each state.
- **Cause.** A lease's expiry both unlocked the records and made the executor discard what it had applied.
- **Fix.** [Recovery](../recovery.md). Half of the holders have only a replica, because the ledger promoted them while they were cut off.
- **Tests.** `last_primary_on_the_ledger_recovers_although_it_has_only_a_replica`; the system test `recovers_every_tick_after_all_executors_have_lost_their_leases`; the case `standbys/all-executors-lose-the-ledger`.
