# Bug 166: relayed writes kept other classes from being relayed

- **Found by** a reading of the code.
- **Symptom.** A client that reaches only a follower got `overloaded` for a revoke or a delegation while direct writes were above the relay's limits. The leader guarantees those classes a share.
- **Cause.** The limits per principal, per block and on pending bytes counted all classes together.
- **Fix.** A principal's limit is per class, and each class can relay one block of writes and have 4 MiB pending whatever the others do.
- **Cost.** A follower relays up to 12 blocks of writes between two commits, instead of 8.
- **Tests.** `a_follower_relays_other_classes_while_direct_writes_exceed_its_limits`.
