# Bug 159: `add_keys` ignored the capacity that a failover grants

- **Found by** a review of the fixes, by reading.
- **Symptom.** After a failover onto an executor that was more than half full, every join on it got `overloaded`, although its matches could grow.
- **Cause.** The executor adds its promoted delegations to `capacity_bytes`, and the ledger's check did not.
- **Fix.** From block version 5, the ledger adds the members of promoted groups at the lease's mean size, up to `capacity_bytes`. It has no total of their real sizes.
- **Test.** `addition_may_use_the_capacity_that_a_failover_grants`.
