# Containers and the Helm chart

A deployment needed SSH, systemd and a run of `init` for each executor. Eight things stood in the way of a container, and the first design of the chart found four more.

| Problem | Choice | Rejected |
|---|---|---|
| No writable directory outlives a volume, so the start marker cannot. | `requires_start_command` inverts the guard: the permit is in the data directory, and is lost with it. `manage start` records in `deployment/` that it has run. | A second volume, which `kubectl delete pvc --all` or a new cluster takes too. A `newChain` value, which stays set under GitOps. A deadline, within which the guard is off. A pod annotation, which survives a wiped local disk. |
| `OrderedReady` deadlocks a cold start, since no voter is ready alone. `Parallel` deletes the highest pod even while a lower one is down. | `Parallel`, and a voter that serves after SIGTERM until the other four are current. Readiness, with a budget of one, holds evictions back. Services publish unready pods. | A `preStop` hook with `status --wait-until-safe`. When all five are deleted and two exit first, three wait for their whole grace period. That takes `is_stopping` in the status, which also orders two stops. |
| `helm uninstall` signals voters and executors together. | Voters that all stop wait for the draining leases. They exited 7 s after the signal, and the executors after 1 s. | |
| Drains are unbounded. | `stop_timeout` ends pacing and switches after a third of it. With a ledger, a drain then takes one round of checkpoints. | An early exit saves nothing during an outage, so the default grace period is a day. Saving the states to a volume would, and is not built. |
| A certificate names one host. | The executors share a principal and a wildcard certificate, and take their names from the environment. Relays share one name. | A key per pod needs an issuer in the cluster, and so the authority's key. |
| A pod is not told its zone before Kubernetes 1.35. | Its zone label, or else its node's name. | A StatefulSet per zone, which would drain one executor of every zone at once. |
| The DNS answers with a restarted pod's old address, and the ledger fills a new lease at once. | An init container waits for the TTL. | A Service per ordinal, which caps the scale. |
| Process 1 ignores a signal without a handler, so a voter that was loading would run for its grace period. | A handler that exits until tokio has installed its own. | |
| `--per-core` pins two containers to one core. | One unpinned executor per pod, and no pinning under a CPU quota. | |
| A Secret's default mode, 0644, is refused. | The chart mounts 0440. The refusal is right. | |
| One address for players and standbys; source NAT | The [proxy](../docs/guides/proxy.md)'s paths and `trusted_proxies`, and `externalTrafficPolicy: Local` | |

## The test

No container runtime ran on the development machine: `crun` refuses its cgroups. Running the output of `helm template` would have tested none of the ordering above.
So the real API server, scheduler and controllers decide, and a script of 300 lines replaces the kubelet. It found that Helm 4 refuses an upgrade after `kubectl scale`, so the guide scales through the values.

`umoci insert` 0.4.7 wrote a truncated layer, which umoci itself unpacks. GNU tar refuses it, so the script adds a layer that tar has written. skopeo converts the archive to Docker's format.

A rollout of 5 voters, 5 executors, 2 archives, 3 relays and 2 proxies took 47 s under 200 matches. The longest pause was 0.21 s, and nothing reverted.

## Limits as metrics

Each limit is a `resource` of two metrics, so one alert covers them all, and the next. There are about 30.
A queue that fills and empties between two scrapes is covered by its refusals instead. The public certificate's expiry is that of the last valid pair, which the node serves, and not that of a file whose key does not match.
