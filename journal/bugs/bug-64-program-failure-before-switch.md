# Bug 64: a program's failure before a switch corrupted the replica

- **Found by** the independent test of programs and data.
- **Symptom.** A program failed just before a drain switched its group. The new primary was then killed, and a healthy match of the same group lost applied transactions.
- **Cause.** The old primary kept `ProgramFailed` in its replica, although that ending has no log entry. The new primary continued the match, the replica refused its next entry, and the whole group's replica was unusable. Its promotion then gave up the lease, with all other matches.
- **Fix.** A change of roles clears every ending except a finish, which alone is in the log. An executor that is promoted without a replica revokes only that group's members, and attaches no standby to the group until they have reverted. After a switch it leaves the group to the old primary, which has the state. It gives up its lease only if a revoke is not included within 25 blocks.
- **Related.** A draining standby exited as soon as its replicas were empty, while the ledger still named it. A member that joined meanwhile reverted if the primary failed too, or lost the race for the group. Nothing applied was lost, because no output leaves without the standby's acknowledgement. The standby now stays until it is detached, and the simulator no longer excuses that revert.
- **Cost.** The drain of an idle standby takes up to two more blocks.
- **Tests.** `crates/executor/tests/engine/replicas.rs`; the case `standbys/switch-after-program-failure-loses-standby`.
