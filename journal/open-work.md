# Open work

What is known to be wrong, weak or untested. Delete an item with its fix.

## Defects and limits

- P4 took 15.04 s in 1 of 100,000 simulated runs, under 20% loss with two lost disks ([simulator](simulator.md#what-the-sweeps-found)).
- P6 does not hold if one executor's messages are delayed at random: its ping can be answered and its later renewals late. With only two executors, a symmetric cut between them is a race.
- If all voters restart between a block and its successor, and three compute another result for it, nothing notices ([agreement](agreement.md)).
- Two hosts that cannot run a program can pass its match back and forth, although a third could run it.
- A writer that is cut from the primary while another writer of its group is not waits for a move of 4.6 s.
- A write can get `overloaded` while more than 8,192 payments are queued.
- A listing scans withheld records without a bound. The check of a token's `readable` misses keys that are added later.
- Only their size limits bound the work of a checkpoint, an `Extend` and a promotion.
- A handle that is displaced after `close()` reports `invalid`, not `displaced`.
- The browser bundle has about 300 bytes left of its 200 kB.
- The live rules of `ledger-state` have branches for old blocks, and the executor's engine has four import cycles.

## Targets that are missed

- The commit lag of `trace-struct` is above 0.8 s ([block pipeline](block-pipeline.md)).
- `program` misses its `tick_fraction` on a slow host ([program speed](program-speed.md)).
- Acks in `fleet` took 142 ms at p99, probably in the generator, which was not confirmed.

## Checks that are weaker than they should be

The [reviews](fault-suite.md#review-of-the-test-changes-since-a5ade5c) have the reasons.

| Check | Strict form |
|---|---|
| `commit_overhead_fraction` | Subtract the checkpoints' bytes in the commit's own encoding. |
| `tick_delivery` | Add it to `measured`, and limit it. |
| The budget audit | Accept a transaction without `raw` only with `private_fraction`, and count its block as unaudited. Count unlocked keys and credit targets as items. |
| Withheld reads in the benchmark | Fail unless the record is private. |
| The simulator's stale commits | Omit only those of the executor with the limited link. |
| The simulator's divergence | Inject none into a node that has one pending. |
| The simulator's P6 | Also check several faults of the same executor. |
| `compatibility.rs` | Compare the replayed state that no command prints with the release's. |

## Not tested

- The limits of the validation queue, an exception on the C# event thread, and a hidden tab in a real browser.
- Private records: the renewal of an expired reader token, an executor as the reader, and the audit without an administrator's key.
- On real processes: growth beside another owner's idle matches.
- The tests of payments, of agreement on real processes and of the limits on programs were not seen to fail on `a5ade5c`.
- Three patches of planned switches were detected by nothing on `47bc5e3`: `switch-without-marker`, `switch-replica-replaced` and `standby-replacement-not-awaited`.
- The [independent check](independent-check.md#method) lists what it does not cover. None of its checks of standbys, payments, keys and programs has run against an injected bug.
  It also has no test of a revoke by number, of `RevokeLease` under a lower budget, of certificates at a wall clock of 1970, or of a TLS close_notify.

## Not measured

- Public reads beside private records, and `trace-struct` with half of its records private.
- The cost of unwinding in the release profile, and the gain of scaling an executor's demand.
- `peak-joins` and the economy test at 5,000 matches, since payments were bounded.
- `faults/outage.toml` on free cores with its present limit, `faults/failover-one-way.toml` at 40,000 matches, and a complete run of `faults/random.toml` since `c84b94f`.
