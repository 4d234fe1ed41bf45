# Open work

What is known to be wrong, weak or untested. Delete an item with its fix. The README has the [known issues](../README.md#known-issues).

## Defects and limits
- A slot stays [connected](presence.md) while any player keeps reporting the delegation as unreachable or stalled, and after all of an executor's connections have closed together, until it hears a client.
- Behind a gateway that forwards only upgrades, Chromium and Safari take up to 20 s to reconnect after an outage ([bug 83](bugs/bug-83-browser-throttles.md)).
- A repetition of a cancelled `delegate` in another process keeps its match only while a writer is connected, or once one has committed. A client that is killed, or a page that is closed, does not abandon the match of a cancelled `delegate` ([bug 373](bugs/bug-373-closed-client-keeps-fee.md)).
- Within its token's rates, a player's messages can fill the link of another player, whose updates wait behind them.

- An executor counts a ledger outage as a slow block. After an election just before it, it reverts a match without writers early, and recovers it ([revokes](revoke-budget.md#what-remains)).
- While a path to the ledger has a round trip above 3 s, its executor keeps its lease but stays behind its self-fence, and it cannot replace a connection or register ([delays](path-delays.md#what-remains)).
- A writer that is cut from the primary while another writer of its group is not waits for a move of 4.6 s.
- On an uplink of 80 kbit/s that clients share, each recovered match's snapshot delays the renewals by 3 s, which can cost the new lease too ([bug 245](bugs/bug-245-slowdown-with-deep-queue.md#the-cases-later-failures)).
  An executor declines the recovery of a delegation with a standby that it had not loaded when its lease expired, although nothing was applied. A handle without `auto_resume` then closes.
- Utilization discounts socket calls, so admission and its reserve underestimate matches with a connection per player. With TLS and large ticks, every saturated executor reports 50 to 60%, so rebalancing cannot tell them apart ([runs](separate-machines.md#everything-on)).
- Admission assumes that new delegations cost what running ones do. Rebalancing weighs groups by their size and moves by their bytes. An empty executor takes only about 200 delegations in its first 4 s.
- On a strict budget, a mass revoke among many served matches with alternating numbers, or its withdrawal, costs a write per match of the smaller set (bug 172).
- Only their size limits bound the work of a checkpoint, an `Extend` and a promotion.
- Under congestion without loss a match can still pause for 4 to 7 s, probably because a refused transaction is uploaded again behind those of other matches. A handle that gets no ack at all is limited only by `buffer_bytes`.
- The live rules of `ledger-state` have branches for old blocks.

## Upgrades

- `scenarios/upgrade.toml` has run once at full size: no tick was lost, the longest pause was 0.19 s, and the lag 1.04 times the usual. Matches without a standby ran only at a small scale, and paused for 0.13 s. The installed clients of the tests are 0.2.0's Rust and TypeScript SDKs and its sink.
- A server does not keep a connection's negotiated version, since there is only one. `tests/upgrade/add_next_version.py` shows how the next release does.
- The replay fixture of 0.1.0 detects the loss of 42 of its 59 rules. Among the others are `bundles_commits`, `queues_final_credits`, `meters_rewritten_pages` and `limits_copied_pages`.

## The record store on disk

Nodes keep their records in [the store](record-store.md#nodes-on-the-store). These limits remain:

- An empty voter without its start marker loads the genesis before it fetches a state. With archives, it replays a chain's first GiB of log instead of fetching one.
- A compaction syncs 64 MB at once, where a snapshot syncs every 16 MiB. Whether that delays the syncs of the log is not measured.
- Snapshots and backups of the format versions 1 and 2 are migrated in memory.
- A prefix claim and the cleanup read a range on the sequencer's thread. A prefetch has only brought it into fjall's cache.
- A prefix claim passes over the unmerged deletions under its prefix. One that has no prefetch, as in a replay, also passes once over the stored ones.
- Three followers with stalled merges stop the chain, instead of only its clients' transactions. `latest_numbers` stays in memory and uncharged: 30 bytes a day for each match that had a successor.
- With five voters on one disk, cold starts reach 359 a second, against 700, and cold reads 11,500 per core-second, against 15,000 ([results](large-states.md#results)).
- The final check of `million-players` takes 2 to 3 minutes. `marketplace` asks for 400 direct writes a second and gets their share of 300, so its probes starve and `writable_s` is infinite, which it does not limit.
- Not measured: a cluster with 500 million records, the steady-state writes at that size, and a day with 50 records per match.

## Containers

- No real pod has run, so neither have a kubelet's volumes and `exec`, the seccomp profile, the memory limits, a load balancer, an Ingress controller, IPv6 or the image `nginx:1.28`. No test moves the chart to another release of the image.
- An executor whose grace period ends during a ledger outage rolls back its matches without a standby. [Saving them to a volume](containers.md) is not built.
- The chart has no read replicas and no sink, and reaches all relays under one name, so `status`, the dashboard and `upgrade status` show one of them.

## Archives

- A key's history among 100 million changes is timed only in the archive's index. `compare-feed --earlier-transactions` would need two hours: the ledger took 6 transactions of 1,000 scattered keys per block, at ten times the default budget, for an untraced reason.
- The sink starts an interrupted first load again. It has no client certificates and no TLS 1.2.
- `bench` does not compare a locked record's settled value with a checkpoint. The simulator and the economy's totals do.
- `--faults` cannot name an archive, so a distributed run excludes no feed lag.
- An archive with a hole, or with a corrupt index, replaces its whole history. Without a peer, the old files stay in `history.replaced`, which nothing reads.
- A history that an archive of 0.2.0 restarts is not recorded on the voters (bug 399).
- Only reads find corruption in the history and the blocks. Nothing scrubs them.
- With 33 retained changes for each key, a consumer without a height gets 49,000 records a second, and so misses the sink's 100,000.
- Blocks are not copied, so an archive that lost its disk has backups only from then on.
- The simulator checks the changes, but does not run the archiver. No size beyond the page cache was measured ([measurements](archive.md#measurements)).

## Recordings

- An executor without a standby that dies while its uploads are behind leaves a hole. An only archive that loses its disk continues each live match at its next periodic state.
- `backup` omits recordings, HTTP does not serve them, and an owner cannot delete one.
- The simulator runs no archive. No test has more than 400 recorded matches, or an archive's full disk. The cost of the executor's sockets is not measured.

## Relays

- The simulator runs no relay. Their seeded test has a model of the ledger and the executor, without failovers or additions.
- When the key that signed a relay's own token is withdrawn, its executor closes the subscription. All spectators of that delegation then reconnect, and may be told of dropped updates.
- During an outage of the ledger or of all archives, every spectator tries all relays once a second. That load is not measured.
- A relay serves a delayed token only while the ledger retains the match's name. Delayed spectators have run only up to 2,000, without slow links or a restore.
- A relay reads all principals once per block. Its reads of the state are limited per connection, and not per token.
- A delivery's cost is measured only without TLS and WebSocket. No test has a relay in C or C#, or with an expired checkpoint.

## Leads

- The forwarding of listings (bug 354) is untested over TLS and at its limits.
- Of several renewals during one outage, only the first and the last token are kept.
Read or seen once, without a case.

- `find_unchanged_successor` ignores a recovery, so `resume --program` may time out after one.
- Before `d9e94d62`, simulator seed 1109 failed `check_partner_removal` when both leases expired in one block.
- Replacing the only archive in one edit of the host list may make the old one, while it still runs, set its history aside.
- A slot that was reset before the finalization of version 7 has no protection from bug 500 afterwards.
- An archive that returns over 24 hours after a restore drops the recordings that were live at the backup. An only archive that has missed a match's end can end a complete recording with `gap`.
- In Rust, the events that `receive_events` has returned before `acknowledge_rollback` keep their lost state (bug 592).
- `.transfer(..).transaction(..)` discards the transfer, and an expired renewal of a public certificate replaces a valid one.
- `init` withdraws no key of a removed node whose directory is already gone (bug 490).
- The independent check saw one disconnect that took 15.7 s, after a failover for silent writers.
- Simulator seeds 36000053 (P5) and 36000989 (P6) were recorded as failing on `b093a7d0`. Both pass there, also with the checks of `94f57521`, so they cannot be traced.
- A voter that is cut off between its first poll answers and its first term equals an empty disk (bug 164).
- A fence waits for a checkpoint of its delegation that is already uploading. That costs only time.
- Blocks took 0.98 s when 8,000 matches with temporary records ended.
- A standby attaches after 20 s without its programs, and anonymous partial frames delay large requests. Both are documented limits. A client with a new address per connection can fill its IPv6 /64's share.
- Two hanging lookups in Node can delay a third. After an outage, Node can keep a silent address first, which costs each connection up to 2.5 s.
- The pause after a long call is a quarter of its processor time, not of its wall time (`charge_call`). On a starved core the executor fenced itself for an instant in 6 of 9 runs.
- A second cut of the clients within about 6 s of a handover takes 4.2 s (`handover_times`).
- Under repeated cuts of up to 7.3 s on both executors, `bench` paused a match for 18.6 s, without a revert.
- `restore --trust` of the only administrator may revive a long-replaced key if its successor was withdrawn during the outage (bug 243).
- A `manage install` that is refused for space has already replaced the binary. `manage kill` skips an empty `last-principals.toml` silently.
- On `dd2522a3`, simulator seed 1115440 returns records after 15.03 s (P4). The report of the lost executor came late, and why was not traced. No later sweep of client cuts has shown it.
- `--faults slow_blocks` and `repeated_outages` of the simulator can fail by bug 61 and by gaps beyond 4.5 s, mostly when they are combined. The checker does not tell these from new bugs.
- A voter died of SIGSEGV in seed 9041 of `consensus-faults`, during the fault that overwrites its memory.
- With a queue of 10 ms and standbys, `scripts/check-congestion` reverts nothing, but its latency recovers too late.

## Targets that are missed
- The browser bundle exceeds 200 kB (bug 136), and one test keeps it under 230 kB ([options](sdk-abi.md#the-limit-is-230-kb)).

- `tournament-final` misses its delivery and its ack on one machine, and one recorded match of eight exceeds 2,500 B/s by itself ([audiences](audiences.md), [runs](where-the-time-goes.md#the-runs-for-020)).
- An update costs 54 µs in TypeScript, against 40.
- An HTTP listing costs 39 times a bare response ([reads](http-reads.md)).
- One core of a relay serves 1.95 times the audience of NATS and of Colyseus, within a search resolution of 12%.
- A join in `peak-joins` takes 1.16 s at p99, against 1.0 s.
- `live-game` passes two runs of four, and one earlier run had a pause of 1.37 s whose cause is unknown. `trace-100k` has 2.42 s and `trace-200k` 6.82 s ([runs](where-the-time-goes.md#the-runs-for-020)). A block with a due expiry takes no early commits, so all nodes execute it after the seal. No run has compared `core_count` or the longer read interval by itself.
- `trace-json` and `failover-players` pass two runs of three. The third, and the latest runs of `peak-rewrite`, `peak-strict` and `headroom`, missed their limits in milliseconds on a [contended host](busy-cores.md#dedicated-cores-on-a-contended-host).
- After a kill, the median pause of `failover-players` is 0.37 to 0.40 s, against 0.35 s.
- While the host withholds 3 cores, `trace-struct` has 1.69 s on `e44534a`: the seal executes for 140 ms, and the credits get 50 ms.
- `program` passes two runs of three ([program speed](program-speed.md#three-full-runs)).
- On [separate machines](separate-machines.md#everything-on-and-a-million-players-in-three-zones), `live-game` needs 16 executors instead of 8, and `distributed/million-players` has a lag of 19.3 s against 18.2 s. That needs cheaper commits, starts and changes of standbys.
- With random bytes at random offsets, executors use 12% more processor time than on `a4b9bbc`, for several small [causes](apply-path.md#random-offsets-against-a4b9bbc).
- An executor that has a model does not get another's better one. A checkpoint that fits a template can exceed its plain delta until an audit notices ([checkpoint bytes](checkpoint-bytes.md#falling-back)).
- On one machine with 960 executors, the lag of 100,000 matches is 17% above its floor, with full blocks ([start rate](start-rate.md)).
- Acks and reads in `fleet` became slower with [bundles](bundles.md). The cause is unknown; half of the leader's processor time is in the kernel.
- A client that alternates between signing keys gets no batches of new delegations.

## Checks that are weaker than they should be
- The simulator's `recoveries.rs` takes a recovery's further holders from the ledger's state, so it would not notice bug 432's return. `revokes.rs` accepts a revert amid slow blocks, and requires its recovery only if the match ends resumable.
- `last_primary_on_the_ledger_recovers_…` returns only one of the two executors, and `repair_tests.rs` handles errors of corruption in every test. Bug 404's case counts only `quota_exceeded`.
- `check_hand_backs` accepts any successor or abandonment after a revert amid slow blocks, and `check_decline` skips a later holder. `random_history.rs` takes `is_recoverable` from the ledger. The case of bug 61's slowdown accepts recovered reverts, and waits 90 s for them instead of 60.
- Bug 511's fix has no deterministic test. The injected bugs `revoke-prevents-recovery` and `revoke-closes-recovery` have not run.
- The simulator accepts the removal of a standby, and so a later rollback, after a pause of 225 ms of either executor, also if the other one failed first. The guarantees do not state that limit.
- The independent check restarts its limit on presence after any gap of 1 s between blocks, also excuses a false absence during a move, and runs its players without `autoRevoke`.
- `bench` has no bound on the duration of a drain that serves its matches. The expected failures of bug 61 in `sim/tests/revokes.rs` ignore violations of other promises.
- The warm backup of the benchmark `day` reads only its first 3 GiB again. `leasehold-large-state` tolerates a stall of 300 s.
- Bug 246's case runs at the least accepted limit on memory, 1 GiB, instead of 64 MiB.

- The simulator's checker has had [false alarms](bugs/bug-105-simulator-excuses-too-much.md#false-alarms). Four more were fixed for 0.2.0, and the final code has [not run 20,000 seeds](simulator.md#the-sweeps-for-020). Bug 61's several elections have no test of their own.
- The case of bug 6 often pauses its executor outside the packing of a commit, and then shows only the drain. `refusals.rs` has the deterministic test.
- The case of bug 264 accepts an alert up to 60 s later than its first version did, because a replay delays it. `alerts_test.yml` checks that it keeps firing.
- `liveness.rs` models time spent executing as a late seal. It cannot show that the driver runs the monitor outside the sequencer's thread.
- The throttling of retransmissions and of standby copies under congestion (bug 62) has no deterministic test.

## Not tested

- Unity itself, and so the package's `.meta` files; macOS; real Windows, and the NuGet package there; a release that is built with rustup's targets ([packages](packages.md)). No test forces the race in which C# calls `disown`.
- On an idle machine: seven of the scenarios in `tests/cases/loads/scenarios`, and the `utilization` tests. 73 injected bugs have [no verdict](long-runs.md#the-parts-of-cirelease-for-020) on 0.2.0, and the fuzzers have not run on its last fixes.
- A link that slows just before a short pause of its executor has only a scripted test, because no known seed draws that run any more.
- A hidden tab in a real browser, real systemd, a backup above 743 MB, and a real chain of 24 hours.
- Private records: an executor as the reader, and the audit without an administrator's key.
- On real processes: growth beside another owner's idle matches.
- The process test of a replica after a paused quorum fails on `a5ade5c` in only 1 of 5 runs ([evidence](fault-suite.md#the-known-faults-of-a5ade5c-and-their-tests)).
- The [independent check](independent-check.md#method) lists what it does not cover. None of its checks of standbys, payments, keys and programs has run against an injected bug.
  It also has no test of a revoke by number, of `RevokeLease` under a lower budget, of certificates at a wall clock of 1970, or of a TLS close_notify.

## Not measured

- Public reads beside private records.
- The TypeScript SDK's speed since its module limits inlining by the size of stack frames.
- The cost of unwinding in the release profile, and the gain of scaling an executor's demand.
- `fleet`, `per-player` and `single-update` on 0.2.0, and `one-core` since the commits in [the costs](cost-of-fixes.md).
