# Journal

Each file records one design decision: the problem, the options that were tried, their numbers, and what failed.
Its numbers describe the commit that it names. The [manual](../docs/README.md) describes today's product.
[`bugs/`](bugs) has the reports of bugs, named `bug-NUMBER-SUBJECT.md`.

## Open work and whole runs

- [Open work](open-work.md)
- [Detailed release notes](release-notes.md)
- [The baseline](baseline.md)
- [Long runs since `310bec8`](long-runs.md)
- [The runs of release `a4b9bbc`](runs-of-a4b9bbc.md)
- [What the fixes since `310bec8` cost](cost-of-fixes.md)
- [Runs on separate machines](separate-machines.md)
- [The peak on about 1,000 machines](thousand-machines.md)
- [The time of every operation](operation-times.md)
- [Millisecond tails when the benchmark fills the machine](busy-cores.md)
- [Where the time goes](where-the-time-goes.md)
- [Partitions without proxies](socket-filters.md)
- [The fault scenarios at full size, with recovery](faults-at-full-size.md)

## Consensus and the ledger

- [Comparing the voters' results before publishing them](agreement.md)
- [Every match in every block](block-pipeline.md)
- [Credits that the nodes can execute in time](execution-limit.md)
- [Threads on a shared machine](worker-threads.md)
- [Execution as a function of state and block](deterministic-execution.md)
- [The ledger's state: in memory, in copy-on-write pages](ledger-state.md)
- [The Raft log and snapshot files](raft-log.md)
- [Consensus and the restart rules](restart-rules.md)
- [Reads while blocks execute](read-latency.md)
- [The cost of an HTTP read](http-reads.md)
- [A lease under sudden delays](path-delays.md)
- [Starting 100,000 matches](start-rate.md)
- [Limiting the ledger's state](state-limits.md)
- [Limits on memory and on disk](memory-and-disk-limits.md)
- [Watches on their own threads](watch-threads.md)
- [The HTTP API under large reads](http-api.md)
- [Two suspected faults that a reading of the code confirmed](replay-time-and-ipv6-subnets.md)
- [Settled changes and the archive](archive.md)
- [Recordings](recordings.md)
- [The record map: change sets above a store](record-store.md)
- [Keeping disk reads off a block's path](prefetching.md)
- [The store's limits at full size](large-states.md)

## Checkpoints

- [Bundles](bundles.md)
- [Fewer bytes per checkpoint](checkpoint-bytes.md)
- [One symbol for a record's changed fields](record-patterns.md)
- [Checkpoint models](checkpoint-models.md)
- [Who decides which checkpoints go into a block](checkpoint-scheduling.md)
- [The distance from the floor](commit-lag.md)
- [Checkpoint encoding: byte deltas against general compression](delta-encoding.md)
- [Commits that miss their seal](late-commits.md)
- [Stalled uploads, and resumable ones](resumable-uploads.md)

## Leases, standbys and placement

- [The lease TTL: 10, 15 or 25 blocks](lease-ttl.md)
- [A lease that renews without committing](renewal-and-progress.md)
- [Renewals as datagrams](datagram-renewals.md)
- [Bulk state on an executor's link](bulk-state.md)
- [The ledger's side of standbys and reassignment](groups-and-reassignment.md)
- [The executor's side of standbys](standby.md)
- [Planned switches](planned-switch.md)
- [Placement by load, admission and rebalancing](placement.md)
- [One client's matches on few executors](client-affinity.md)
- [Zones](zones.md)
- [Expiry by the voters' connected clock](connected-clock.md)
- [The withdrawn revoke](withdrawn-revoke.md)
- [One time budget for a revoke](revoke-budget.md)
- [Recovery after a revert](recovery.md)

## The executor and programs

- [The executor's apply path](apply-path.md)
- [The executor's event loop](executor-event-loop.md)
- [A delegation's life cycle on its executor](executor-life-cycle.md)
- [Keeping one match's updates from delaying another's](subscription-flow-control.md)
- [Running programs](programs.md)
- [Bounding what one program costs](program-limits.md)
- [Ticks and acknowledgements on a core whose speed varies](program-speed.md)
- [Replacing a running match's program](program-replacement.md)
- [The encoding of updates](update-encoding.md)
- [Relays](relays.md)
- [Measuring audiences](audiences.md)
- [The encoding of watches](watch-encoding.md)
- [Seats, renewed tokens and stale inputs](seats.md)
- [Presence and messages](presence.md)
- [One URL behind a proxy](proxy.md)

## Records, payments and permissions

- [The data model and the wire format](data-model.md)
- [Keys that change during a delegation](dynamic-keys.md)
- [Temporary records](temporary-records.md)
- [Private records](private-records.md)
- [Credits and refunds](payments.md)
- [What a token allows, and how an administrator takes records back](token-scopes.md)

## SDKs and pages

- [Consumers of settled changes](feed-consumers.md)
- [One SDK core, and what it does about bad links](sdk-core.md)
- [One ABI for every SDK](sdk-abi.md)
- [What the SDKs assume about their host](sdk-hosts.md)
- [The Rust SDK](rust-sdk.md)
- [The TypeScript SDK](typescript-sdk.md)
- [The Python SDK](python-sdk.md)
- [Further sites of a handle's lifecycle](handle-lifecycle-sites.md)
- [Further sites of the storage bugs](storage-sites.md)
- [Packages for other platforms](packages.md)
- [When the history changes under a client](changed-history.md)
- [The arena's lobby and fog of war](arena-lobby-and-fog.md)
- [The dashboard's figures](dashboard.md)

## Operations and formats

- [Deployment and operations](deployment.md)
- [Containers and the Helm chart](containers.md)
- [What a certificate proves, and who has to trust it](certificates.md)
- [Listener limits and the cost of TLS](listener-limits.md)
- [Logs that cannot stop a node](log-output.md)
- [Migrating the state, blocks and transactions](format-migration.md)
- [Detecting a format change](format-pins.md)
- [Rolling upgrades](rolling-upgrades.md)

## Tests

- [Quick tests, one launcher, and the duration of CI](test-suites.md)
- [The simulator](simulator.md)
- [The fault suite on real processes](fault-suite.md)
- [The load generator and the checker](load-generator-and-checker.md)
- [Independent check](independent-check.md)
- [A game built from the manual alone](manual-trial.md)
- [Fuzzing](fuzzing.md)
- [The soak](soak.md)
- [A crash in safe code](guard-pages.md)
- [The drivers, read against their libraries](library-review.md)

## Details behind the manual's pages

- [Architecture](details/architecture.md)
- [Benchmarks](details/benchmarks.md)
- [Configuration](details/configuration.md)
- [Connections](details/connections.md)
- [Delegations](details/delegations.md)
- [The executor](details/executor.md)
- [Guarantees](details/guarantees.md)
- [HTTP API](details/http-api.md)
- [Keys that enter and leave a match](details/keys.md)
- [Checkpoint models](details/models.md)
- [Operations](details/operations.md)
- [Payments](details/payments.md)
- [Performance](details/performance.md)
- [Placement](details/placement.md)
- [Private records](details/private-records.md)
- [Programs](details/programs.md)
- [Quotas](details/quotas.md)
- [Rust SDK](details/rust-sdk.md)
- [Scheduling](details/scheduling.md)
- [Security](details/security.md)
- [The simulator](details/simulator.md)
- [Standbys](details/standby.md)
