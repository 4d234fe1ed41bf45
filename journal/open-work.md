# Open work

What is known to be wrong, weak or untested. Delete an item with its fix. The README has the [known issues](../README.md#known-issues).

## Defects and limits

- A writer that is cut from the primary while another writer of its group is not waits for a move of 4.6 s.
- Utilization discounts socket calls, so admission and its reserve underestimate matches with a connection per player.
- Admission assumes that new delegations cost what running ones do. Rebalancing weighs groups by their size and moves by their bytes. An empty executor takes only about 200 delegations in its first 4 s.
- Only their size limits bound the work of a checkpoint, an `Extend` and a promotion.
- Under congestion without loss a match can still pause for 4 to 7 s, probably because a refused transaction is uploaded again behind those of other matches. A handle that gets no ack at all is limited only by `buffer_bytes`.
- The live rules of `ledger-state` have branches for old blocks, and the executor's engine has four import cycles.

## Leads

Read or seen once, without a case.

- A voter that has never received an entry counts as a lost disk, so two lost disks in a chain's first seconds can keep it down. The simulator fails such seeds.
- If one disk stalls while the leader and another voter restart, an election took 9.8 s. At 70 kbit/s with an election every 8 s, matches of 30 kB neither committed nor ended in 55 s.
- `history/auto-revoke-under-lossy-congestion --standby --seconds 30` failed 4 of 14 runs on a busy machine. Seed 336 of the independent check reverts one match in a congested cut.
- With syncs of 2.5 s and a round trip of 0.3 s, an executor kept its lease and committed nothing for 50 s. A follower's relay limit ignores classes, so a principal's writes could get its revoke refused.
- A snapshot's transfer and a checkpoint's upload start again on a new connection. `backup` failed on a link that dropped bursts of packets, probably at the timeout per chunk.
- A fence waits for a checkpoint of its delegation that is already uploading.
- Uncharged payments and the cleanup have quotas that do not shrink with `max_state_bytes`.
- A revert storm can end broad watches with `gap`. A watch block above 512 MiB may be undeliverable. Blocks took 0.98 s when 8,000 matches with temporary records ended.
- After a mass revert, an abandoned match's old private checkpoint may be public for some blocks although its owner has delegated the records again.
- Reports to a standby need no token. A standby attaches after 20 s without its programs. Anonymous partial frames delay large requests. A client with a new address per connection can fill its IPv6 /64's share.
- A connection does not try a name's second address if the first accepts TCP and fails TLS. Two hanging lookups in Node can delay a third.
- A withdrawal of the only administrator key that is recorded while the ledger is down blocks `restore`.
- The wait of a timed-out `delegate` for its refund ends at one failed request, and a C timeout or C# cancellation skips it. The payout example probably exits on `quota_exceeded`.
- Fenced holders get `invalid` instead of `displaced` (4 in seed 336 of the independent check), and a repeated join gets `outcome_unknown` beside a finish.

## Targets that are missed

- `trace-struct` passes two runs of three, and has 0.82 s in the third. `live-game` has a lag of 1.55 s ([block pipeline](block-pipeline.md#the-result)). Compare it with `--share-cores` and with `69733ed` on a quiet host.
- `trace-json` and `failover-players` pass two runs of three. The third, and the latest runs of the peaks and of `headroom`, missed their limits in milliseconds on a [contended host](busy-cores.md#dedicated-cores-on-a-contended-host).
- After a kill, the median pause of `failover-players` is 0.37 to 0.40 s, against 0.35 s.
- While the host withholds 3 cores, `trace-struct` has 1.69 s on `e44534a`: the seal executes for 140 ms, and the credits get 50 ms.
- `program` passes two runs of three ([program speed](program-speed.md#three-full-runs)).
- On separate machines, 92,763 of 100,000 matches start within 75 s, at a lag of 9.8 s, and 40,000 recorded ones on 960 executors have 1.6 s ([separate machines](separate-machines.md)).
- With random bytes at random offsets, executors use 12% more processor time than on `a4b9bbc`, for several small [causes](apply-path.md#random-offsets-against-a4b9bbc).
- An executor that has a model does not get another's better one. A checkpoint that fits a template can exceed its plain delta until an audit notices ([checkpoint bytes](checkpoint-bytes.md#falling-back)).
- On one machine with 960 executors, the lag of 100,000 matches is 17% above its floor, with full blocks ([start rate](start-rate.md)).
- Acks and reads in `fleet` became slower with [bundles](bundles.md). The cause is unknown; half of the leader's processor time is in the kernel.
- A client that alternates between signing keys gets no batches of new delegations.

## Checks that are weaker than they should be

The [reviews](fault-suite.md#review-of-the-test-changes-since-a5ade5c) have the reasons.

| Check | Strict form |
|---|---|
| The simulator's check of automatic revokes | It accepts a revoke that lands up to 25 blocks after the writers returned. Also compare with the revoke's block, unless the executor had a fault. |
| `UpdatesDropped` in `bench` | It is ignored after any end. Ignore it only directly after that writer's `Ended`, in a scenario with faults. |
| `keeps_applying_across_an_election` | A follower now forwards its commits. Assert that they move to the new leader. |
| Isolated losses of commits | Test that two of them, with a long wait for credit between, end nothing. |
| Revokes and closes in `random_history.rs` | Assert the expected error for each status. |
| `tick_fraction` of `program_players` | Limit `tick_delivery_p99_ms` in a scenario. |
| The simulator's P4 | It missed both [late revokes](independent-check.md#postponed-revokes) on a slow link to the ledger. Time the hand-back from the cut of the clients also then. |
| The independent `P2 single writer` | Expect the refusal of a direct write during a reservation. |
| The simulator's P6 | Also check several faults of the same executor. |
| `compatibility.rs` | Compare the replayed state that no command prints with the release's. |

## Not tested

- A link that slows just before a short pause of its executor has only a scripted test, because no known seed draws that run any more.
- An exception on the C# event thread, and a hidden tab in a real browser.
- Private records: the renewal of an expired reader token, an executor as the reader, and the audit without an administrator's key.
- On real processes: growth beside another owner's idle matches.
- The process test of a replica after a paused quorum fails on `a5ade5c` in only 1 of 5 runs ([evidence](fault-suite.md#the-known-faults-of-a5ade5c-and-their-tests)).
- The [independent check](independent-check.md#method) lists what it does not cover. None of its checks of standbys, payments, keys and programs has run against an injected bug.
  It also has no test of a revoke by number, of `RevokeLease` under a lower budget, of certificates at a wall clock of 1970, or of a TLS close_notify.

## Not measured

- On `5f0cb22`: `failover`, `fleet`, `live-game`, `one-core`, `per-player`, `program-players`, `single-update`, `storm`, `trace-struct`, a soak, more than 78,000 simulator runs, and any run on separate machines.
- Public reads beside private records.
- The TypeScript SDK's speed since its module limits inlining by the size of stack frames.
- The cost of unwinding in the release profile, and the gain of scaling an executor's demand.
- `faults/outage.toml` on free cores with its present limit, and a complete run of `faults/random.toml` since `c84b94f`.
