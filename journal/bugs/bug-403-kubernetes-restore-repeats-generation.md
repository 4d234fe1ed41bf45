# Bug 403: on Kubernetes, a restore from an old copy of the deployment repeated heights

- **Found by** the independent test of the leads.
- **Cause.** `restore` took the next generation from `genesis.toml` alone, and only the hosts' `manage` compared it with the nodes'.
- **Fix.** `restore` also passes the generation of the last principals that `manage kill` has copied. For a kill without copies, `ledger --start-chain` refuses if the volume has a related chain of that generation or a later one. Both work with the `manage` of an old copy.
- **What remains.** As on hosts, nothing knows of a restore once all disks and the deployment's latest copy are lost.
- **Tests.** `backups/kubernetes-copy-repeats-generation`, and `refuses_a_generation_that_the_volume_has_had`.
