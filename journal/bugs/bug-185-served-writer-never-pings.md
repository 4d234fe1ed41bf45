# Bug 185: a delegation was revoked while its writer was being served

- **Found by** the simulator, with only cuts between clients and executors and slow disks as faults.
- **Symptom.** After a cut ended, an executor applied a writer's transactions for seconds and then revoked its delegation as unreachable.
- **Cause.** The executor counts a connection only after its first ping, which a client withholds while the lease is unreachable. If another connection was served first, the lease became reachable, and a busy connection never sent that ping.
- **Fix.** Every connection that is served sends its first ping.
- **Cost.** None.
- **Test.** `sends_a_withheld_ping_after_the_lease_has_become_reachable_otherwise`.
