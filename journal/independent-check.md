# Independent check

`tests/independent` was written from the promises and the user docs, without reading the implementation. It uses
the TypeScript SDK, the HTTP API and the command line.

```sh
npm ci && npm run independent-check -- --duration 300 --seed 1           # 5,000 background matches
npm run independent-check -- --matches 40000 --executors 8 --dir peak    # Peak load; keeps the history
npm run independent-check -- --matches 100 --tables 24                   # Also cuts executors from each other
npm run independent-check -- --deployment --executors 6 --tables 18 --matches 300 \
  --upgrade-to target/releases/next/debug/leasehold                      # As root, after scripts/build-upgrade-releases next
npm run independent-check -- --check peak/history.jsonl                  # Checks a history again
```

The sections up to [Release 0.2.0](#release-020) describe the check without `--deployment`, and its runs on earlier releases.

## Promises

| Check | Promise | Source |
|---|---|---|
| P1 outcomes | Each transaction has an outcome that agrees with the ledger. A refusal changed nothing. | P1, SDK errors |
| P1 durability | Nothing that a read or a notice showed disappears. | P1 |
| P1 rollbacks | A rollback's state is the last checkpoint. Only `reverted` loses transactions. | P1, life cycle |
| P1 replay | A replay is announced, and loses nothing if the match continues. | P1, SDK |
| version guards | A guard passes only directly after the transaction that created its version, also in a replay. | Transactions, SDK |
| P2 single writer | Delegations, reservations and direct writes never overlap. A free record is not refused. | P2 |
| P2 acknowledgement after end | No `applied` for a transaction sent after any client saw the ending block. | P2 |
| P3 whole checkpoints | A read has one lock, and exactly the first `sequence` transactions. A reserved record keeps its lock and its last checkpoint. | P3 |
| P3 freshness | Ledger reads are linearizable on every node. An executor's read has what it acknowledged. | P3, SDK |
| P4 recovery time | A failed executor's delegations end within 15 s. Only time without three voters is excluded. So do those of an executor that only their owner cannot reach. A failover counts as an end. | P4 |
| P5 healthy reverts | Every revert has an executor fault or an explicit revoke. A drain, a pause under 3 s, or a cut from the leader, the clients or the other executors is no cause. | P5, operations |
| P6 standbys | A delegation that had a standby when one of its executors failed reverts only if the other has a fault too, also under a one-way cut, and also by an automatic revoke. | P6 |
| drains | A drained node exits with 0 within 30 s of quorum time, and none of its delegations reverts, also across a ledger outage. | Executor shutdown |
| replicas | The replica answers a default read in every 15 s of quorum time. Its answers are checked like a voter's. | Operations |
| handle continuity | No permitted call is refused, or waits 10 s while a healthy executor serves its match. | Standbys, connections |
| reassignment | An expired delegation with `reassign` has a successor within 10 blocks, and no write precedes it. A revoked one is not reassigned. | Life cycle |
| impaired routes | An owner's route that is congested, drops its connections silently, or is cut while another client plays ends no match. | Connections |
| forwarding | An executor that is cut from the leader still commits. | Guarantees |
| budget | Each charge follows the formula, a block has at most 800 writes, and seals are 400 ms apart. A bundle splits into two or more signed parts, has an item for each, and costs at most 480 writes. | Write budget, bundles |
| conservation | Wallets and the item match the transactions in the same read. None applies twice or in part. | Transactions |
| payments | In every listing, each balance plus its held credit equals the fees, tips, prizes and refunds up to that height. No credit is held for a free record. | Payments |
| changing keys | Every listing has each item once, and the keys and locks of one checkpoint. An addition took effect as reported. | Keys |
| joins | A join that is sent three times charges at most once. In the end it has charged only if it happened and the match finished. | Keys, payments |
| temporary records | Every listing has the same total, and has temporary records exactly from the start to the outcome. | Keys |
| private records | Before the outcome, no read, listing, checkpoint, block, watch or handle's state shows a private value to an anonymous reader, or to a player who may not read it. Afterwards anyone can. | Private records |
| refusals | None of eight kinds of invalid request starts a delegation or leaves a record on any node. | Transactions, SDK errors |
| bursts | Each of 128 concurrent `delegate` requests of one client succeeds or fails alone, and as reported. Its operations, fee and refund run once, or not at all. | Batches of new delegations |
| programs | Each committed input is applied once, in its writer's order and with the right reply. No other is, and only a revert loses one. | Programs |
| token scopes | None of nine kinds of request beyond a token's rules applies, also after a failover or on a successor. | Tokens |
| name outcomes | One outcome per name, with the result of `finish`, in a feed without gaps. | Life cycle |
| idempotent delegates | One fee and one origin per name, for concurrent and late repetitions. A refused request locked nothing. | Life cycle, SDK errors |
| fencing | A displaced holder writes nothing. | Writer slots |
| slot holders | The transaction of a handle that closes at once, or of a concurrent `leasehold apply`, applies once and as reported. Such holders do not use up the slot epochs. | Writer slots, command line |
| damaged files | A voter sets a damaged log or snapshot aside, as `damaged` if it was synced, recovers, and ends its quarantine. | Operations |
| watches | Every block in order or an explicit `gap`, with the same values as reads. | Event streams |
| agreement | Equal state hashes at every polled height, equal final reads on all six nodes, and no node that has diverged or disputes a state. | Status, one answer |
| liveness | No node exits by itself, each recovers within 120 s, and every request ends. | Operations |
| coverage | The run had its load, full blocks, an executor fault, and 90% of its blocks audited. | |

## Method

Every recorded transaction adds 1 to its own byte of a `marks` record, transfers between wallets, and sometimes moves an item
under a guard. Any read therefore names the transactions that it contains, so the checker needs no model of the order of
concurrent writers. One process records all events, so there is one clock.

Matches are manual, auto-resumed, replayed with or without version guards, shared with a token holder, or taken over by a second client. They finish, are revoked and
resumed, are abandoned, or time out. Direct writes race with them, some with a 2 s timeout. `leasehold bench --profile` supplies load
only, but P4 and P5 are checked on its delegations too.

Seven more workloads run beside those: markets, whose matches share wallets and items (`markets.js`); matches on the example program
`tally` (`programs.js`); matches on impaired routes (`routes.js`); matches with temporary pots and repeated joins (`escrows.js`); matches with
private records (`secrets.js`); bursts of new matches (`bursts.js`); and invalid requests (`refusals.js`). Every match draws whether it has a standby, `reassign`, both or neither.
The primaries and standbys are sampled once per block.

Ledger faults and executor faults run concurrently: kills of one to five voters, two empty or old disks (also while all five are
down), one inverted bit in the log or the snapshot of two voters (likewise), pauses, drains, silent partitions through loopback proxies,
an executor that is cut from the last two leaders or from the recorded clients, and dropped client connections. With at most 200 background
matches, an executor is also cut from the other executors, or from them and the ledger, while clients still reach it, or loses all bytes to it
or all bytes from it. Such a one-way cut acts on the byte streams, so the other direction never stalls for lack of TCP acknowledgements.
At any load, `cut_from_clients_congested` cuts an executor from the recorded clients for 30 s, and limits each of its connections to the voters to about
218 kbit/s, while the background load keeps writing. P4 applies in full. P5, P6 and `drains` accept no revert
under it. Until the fix of bug 62, they accepted one with the reason `revoked`. Adding the fault changed the executor faults of every seed, from `7158984` on.
`test/checks.test.js` alters a valid history in over 130 ways, and each check must report its own.

Not covered: power loss (a killed process keeps its unsynced writes), clock jumps, one-way cuts between voters, loss of large packets only, three
damaged voters, a rollback that is learned 10 minutes late, a faulty replica, an injected divergence, regions, admission and rebalancing, a join that its executor declines,
private data in a delta, a model or an error message, TLS, permissions, a token's rates, a program's timer and traps, the length of
a failover's pause, a direct write during a reservation, backups, the scheduler's shares, and
the Rust SDK's outcomes other than through `leasehold apply`. `items` and `delegations` of a charge are the node's own figures, because
the encoding is not public; `bytes` is measured. Seal times are the leader's. A run has only 1 to 45 replays among the recorded matches.

## Runs

All on one 32-core machine that other work kept at a load average of 50 to 160. The median block had 800 writes in each.

| Seed | Seconds | Median matches | Faults | Committed on executors | Reads | Longest lock (P4) | Result |
|---|---|---|---|---|---|---|---|
| 1 | 240 | 5,053 | 35 | 59,732 | 18,723 | 7.3 s | Passed |
| 2 | 240 | 5,040 | 33 | 56,539 | 22,264 | 8.8 s | Passed |
| 3 | 180 | 5,081 | 25 | 43,304 | 17,565 | 8.0 s | **A refused request took effect** |
| 4 | 90 | 40,248 | 11 | 25,351 | 21,960 | 6.5 s | Passed |
| 5 | 210 | 5,046 | 28 | 45,186 | 17,291 | 6.9 s | Passed |
| 6 | 210 | 5,056 | 25 | 49,868 | 20,621 | 8.7 s | Passed |

Seeds 1 and 2 ran before the short timeouts were added, and seeds 4 to 6 with the fixed SDK. The short form in `npm test` took 59 s on two
cores with a debug binary.

## Findings

1. `delegate` threw `unavailable` after the ledger had locked the keys and charged the fee, if the executor did not answer in time.
   The docs say that only `outcome_unknown` may have taken effect. A one-off test found it. The recorded runs had missed it, because 30 s
   timeouts outlast every fault, so some requests now have 2 s, and seed 3 reproduced it. Fixed in c6dd2b4.
2. The tutorial said that a rerun charges once, but its program chose a new name on each run. The text is corrected.
3. Wording of the guarantees: health was defined by reaching the leader, which makes P5 empty during an outage; P4 excluded slow
   elections; and the README allowed any failure except lying, although at most two disks may be lost.

## Mistakes in the check

- It abandoned matches through a token holder's handle, which has no key, and reported a missing outcome. It now uses the owner's.
- A paused node got SIGHUP when the shell that had started the run in the background exited. Use `setsid` for background runs.
- Racing direct writes abandoned most reverted matches before they could replay. They now aim at a third of the tables.

## On the first release

Seed 7 ran for 90 s at 40,000 matches on `c6e5739`, the last change to the servers and the SDKs before `7770fcd`, with 11 faults that included
all five voters with an empty and an old disk. All 19 checks passed, and the longest lock was 8.1 s.

## After the first release

The checks `version guards`, `forwarding`, `slot holders` and `damaged files`, their faults and the upgrade are new. The small runs had idle
priority at a load average of 35 to 90. In an upgrade run the nodes start on `7770fcd`, and the background load stays on it.

| Seed | Run | Seconds | Median matches | Faults | Committed on executors | Short-lived holders | Replayed guards | Longest lock (P4) | Result |
|---|---|---|---|---|---|---|---|---|---|
| 11 | Faults | 150 | 310 | 13 | 5,207 | 94 | 0 | 7.9 s | Too few blocks audited |
| 12 | Upgrade | 120 | 326 | 19 | 7,476 | 128 | 30 | 10.0 s | Too few blocks audited |
| 13 | Faults | 240 | 86 | 35 | 17,078 | 1,978 | 112 | 9.0 s | Passed |
| 14 | Upgrade, with the SDK and commands of `7770fcd` | 150 | 75 | 29 | 14,068 | 1,172 | 0 | 7.4 s | Guards were not replayed |
| 14 | The same, without version guards | 150 | 219 | 29 | 21,753 | 2,361 | 0 | 8.5 s | Slot epochs ran out |
| 16 | Faults | 240 | 1,061 | 26 | 30,829 | 1,384 | 7 | 6.0 s | Passed |
| 17 | Upgrade | 200 | 1,049 | 39 | 49,929 | 2,705 | 225 | 6.1 s | Passed |
| 18 | Faults | 200 | 534 | 21 | 18,974 | 682 | 24 | 9.6 s | Passed |

- Seeds 11 and 12 failed only `coverage`, with a third of the blocks audited. The recorder had too little CPU and fetched one block at a time,
  so it fell behind the blocks that nodes serve and never caught up. It now fetches up to eight at once. The limit is unchanged.
- Seed 14 found what the changelog says: the SDK of `7770fcd` rolls a guarded transaction back instead of replaying it. So `P1 replay`
  detects that defect in a real run. `P1 rollbacks` reported the same event, because it does not allow the documented state of a replay that
  fails on a successor. No workload of this check should reach that state with the current SDK.
- Without guards, the SDK of `7770fcd` failed only `slot holders`: it does not release a slot, so 334 opens got `too_large`, and none of them took
  effect. The current SDK had 1,280 holders on one name without that, in seeds 16 and 17.

### At peak load

Seed 21 ran once on `f966ca1`, with `--matches 40000 --executors 8 --duration 150` and the machine to itself. All 23 checks passed.

| Median matches | Faults | Committed on executors | Reads | Short-lived holders | Replayed guards | Damaged files | Longest lock (P4) |
|---|---|---|---|---|---|---|---|
| 39,958 | 19 | 47,091 | 25,733 | 8,939 | 76 | 4 snapshots, 2 logs | 7.6 s |

The median block had 800 writes, and every block was audited. The executor that was cut from the leader had just restarted, so it held only
408 delegations at first; it committed 5,362 recorded transactions during the cut. The cut from the clients came last, overlapped a
ledger outage and led to no revoke, so only the small runs exercised that revoke. The run ended before it drew an empty disk.

## On `c84b94f`

Each seed ran once. Seed 22 had the machine to itself. Seeds 23 and 29 ran concurrently, and were chosen beforehand because their fault
order has an empty disk and a cut from the clients early. Seed 29 started on `645a3e6`.

| Seed | Run | Seconds | Median matches | Faults | Empty-disk faults | Committed on executors | Reads | Damaged files | Longest lock (P4) | Result |
|---|---|---|---|---|---|---|---|---|---|---|
| 22 | Peak | 150 | 39,955 | 16 | 1 | 39,711 | 31,257 | 6 | 6.6 s | Passed |
| 23 | Faults | 360 | 1,005 | 50 | 4 | 94,558 | 47,175 | 12 | 7.0 s | **Failed `forwarding`**; 22 checks passed |
| 29 | Upgrade | 240 | 1,054 | 44 | 2 | 75,870 | 37,692 | 8 | 8.1 s | Passed |

- **The failure of seed 23 is a mistake in the check, which has since been corrected.** `forwarding` required a commit later than 2 s into the cut
  if a transaction was sent at least 12 s of quorum time before its end, even if that transaction committed at once. The 11 such
  transactions committed 1.1 to 1.5 s into the cut, their two matches finished, and the executor applied no other recorded transaction.
  It did forward: matches on it finished 2.7, 3.5 and 7.8 s into the cut, and its self-fence closed only 5 s after all five voters were killed.
  The condition should count only transactions without a result at 2 s.
- Every cut from the clients overlapped a ledger outage. Automatic revokes still ended at least 5 (seed 23) and 18 (seed 29) recorded delegations
  within 3.9 s. At the peak, that cut had only 0.6 s with a quorum, and there was no cut from the leader.
- All 12 inverted bits in a log led to `damaged`, and none to `cut-tail`. The check accepted either, so it would not have detected a broken `sync-mark`.
- Checking the history of seed 23 took 2.5 minutes on one core, mostly in `P3 whole checkpoints` and `conservation`.

The check does not cover the genesis comparison or the Rust SDK's revoke by number, so each had a one-off test:

| Test | Result |
|---|---|
| `bench` with 40,000 matches at one tick per second on two executors, one of them cut from the clients | Its 20,001 matches were writable in 4.3 s and resumed in 7.9 s, without a violation or a lost tick |
| A voter with an empty disk and another genesis | Exits and names the cause; rejoins with the right file |
| A voter without `first-state-hash`, or with an unreadable `sync-mark` | Rejoins, with the same hash |
| A voter with one inverted bit in `first-state-hash` that leaves a hexadecimal digit | **Exits at every start and blames the genesis**; rejoins once the file is deleted |

`first-state-hash` had no checksum, and a node with a snapshot sends the recorded hash without comparing it with its own genesis.
The file now has a version and a checksum, and a damaged one is computed again.
No data is lost, but the message advises emptying the data directory, where deleting that file is enough.

Still without an independent test: that a revoke by number spares the owner's other processes, `RevokeLease` under a lower budget,
certificates at a wall clock of 1970, and the close after a TLS close_notify. The vectorized delta comparison and the prefetching are covered only by their
results: the recorded reads, and the final comparison of 10.8 million records in the `bench` run.

## On `611a0b9`

Each seed ran once, and passed all 23 checks. Seed 24 shared the machine only with the one-off tests below. Seeds 23 and 29 ran
concurrently, with `--matches 1000`. Seed 29 started on `645a3e6`.

| Seed | Run | Seconds | Median matches | Faults | Empty-disk faults | Committed on executors | Reads | Damaged files | Longest lock (P4) |
|---|---|---|---|---|---|---|---|---|---|
| 24 | Peak | 150 | 40,016 | 19 | 1 | 49,934 | 26,960 | 2 snapshots | 6.4 s |
| 23 | Faults | 360 | 1,004 | 51 | 4 | 95,319 | 49,904 | 8 snapshots, 6 logs | 7.8 s |
| 29 | Upgrade | 240 | 1,054 | 44 | 2 | 75,826 | 45,773 | 4 snapshots, 4 logs | 8.3 s |

Two checks changed before seeds 23 and 29 started, and the history of seed 24 passed both their old and their new form.

- `forwarding` counts as work only transactions without a result 2 s into the cut, now also those sent before it. A commit by a successor
  is no longer proof. **Only seed 29 met its condition**, in one cut with 158 waiting transactions and 566 commits. In seed 23 the cut executor
  had no recorded work after 2 s, so that pass shows nothing about forwarding. The cut of seed 24 had 1,061 commits, but only 10.8 s with a quorum.
- `damaged files` requires `damaged` for a snapshot, and for a bit before the record that `sync-mark` names. All 10 bits in a log were before it.
  The check trusts that file, so it would not detect a mark that is missing or lags.

A voter with one inverted bit in `first-state-hash` that leaves a hexadecimal digit now rejoins, with or without a snapshot. It rewrites the
file with its original contents, and has the same state hash as its peers.

A few TypeScript holders of the contested slot get `invalid`: 1, 3 and 2 in these runs. Holders now record the message, which was
"the handle is closed" for all five of seeds 23 and 29. Each had called `close()` without waiting for its acknowledgement. If another holder
takes the slot at that moment, the executor closes the channel without applying the transaction, and the SDK rejects it with the handle's
first reason for closing, which is `close()` and not `displaced`. Two clients that competed for a slot without faults reproduced it in 9 of
300 opens, never while waiting, and the counter equalled the 283 commits. The refusal is true, but its code does not name the displacement.
That was the first TypeScript SDK. The shared core reports `displaced`, which a test now checks.

## Standbys, payments, changing keys and programs

These runs used a debug build from shortly after `2dd2263`, with `--matches 100 --tables 24`, at a load average of 50 to 80.
Seed 23 ran before the eight new checks existed.

| Seed | Seconds | Faults | Committed on executors | Protected delegations that a fault hit | Keys added; released | Calls | Longest lock (P4) | Result |
|---|---|---|---|---|---|---|---|---|
| 23 | 150 | 22 | 21,638 | | | | 7.2 s | Passed |
| 3 | 200 | 32 | 31,175 | 138 | 622; 382 | 11,314 | 6.8 s | **Two handles did not follow a failover**; `P1 replay` was wrong |

- **The defect.** A standby restarted at the same address, was attached again under its new lease, and took over from a primary that was cut
  from the ledger. The owner's handle then failed with `unauthorized`, and the player's calls waited for 37 s, until the match was abandoned.
  Nothing was lost or applied twice, so no check failed: only the summary's count of refused calls showed it. `handle continuity` now checks that.
  It needs a client that has asked the standby's earlier lease about a promotion. With two executors under traffic: pause both for 600 ms,
  continue the primary, kill and restart the standby, wait 5 s, and cut the primary from the ledger. That broke 32 of 32 handles, and none
  without the pause. `dd128ee` and `7dc0376` fix it: on `2cd484d` the same steps broke none of 32.
- **The error in the check.** `P1 replay` required a replay from a handle that had revoked its delegation while the executor was cut from the
  ledger. The SDK's manual says that it reports the rollback instead. The check now exempts a revoke between that delegation's start and the result.
- `P5 healthy reverts` is stricter: a cut from the clients used to excuse the revert of an automatic revoke.

## On `2cd484d`

A release build. Each seed ran once for 300 s, the two concurrently, and passed all 31 checks. Seed 3 had `--matches 100 --tables 24`, and so the
cuts between executors. Seed 1 had the defaults, and 800 writes in its median block. The check was not run at 40,000 matches.

| Seed | Median matches | Faults | Committed on executors | Protected delegations that a fault hit | Reassigned | Keys added; released | Listings with held credits | Calls | Forbidden requests refused | Impaired routes | Longest lock (P4) |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 3 | 133 | 51 | 50,030 | 193 | 43 | 910; 545 | 510 | 16,744 | 2,119 | 38 | 7.6 s |
| 1 | 5,089 | 41 | 87,888 | 238 | 30 | 1,812; 1,120 | 879 | 30,472 | 3,860 | 27 | 8.5 s |

"Keys added; released" counts players who joined and left, with several keys each. The cuts between executors alone hit only standbys; the cuts from
both the executors and the ledger hit 8 primaries. Each new check is shown to fail on an altered history, and none was run against an injected bug.

## On `ca413c6`

A release build. Each seed ran once for 240 s, the two concurrently at a load average of 17 to 45, and passed all 37 checks. They were chosen
beforehand for their fault order: seed 19 pauses a quorum early, and seed 18, with `--matches 150 --tables 24`, has both one-way cuts early.
Seed 19 had the defaults, and 800 writes in its median block. Every block was audited. The check was not run at 40,000 matches.

| Seed | Median matches | Faults | Committed on executors | Protected delegations that a fault hit; a one-way cut | Invalid requests | Bundles | Repeated joins; refunded | Answers searched for private values | Reads on the replica | Longest drain | Longest lock (P4) |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 19 | 5,107 | 30 | 57,374 | 253; 0 | 3,463 | 1,584 | 644; 97 | 16,411 | 3,861 | 1.1 s | 8.2 s |
| 18 | 198 | 42 | 36,020 | 156; 24 | 5,795 | 563 | 470; 53 | 10,318 | 3,313 | 0.5 s | 8.0 s |

Each run had only one drain of an executor and one of a voter. Both had four executors, so client affinity, which begins at nine, played no part.
Earlier runs with the same checks:

| Binary | Seed | Seconds | Background matches | Executors | Result |
|---|---|---|---|---|---|
| `5ccf673` | 14; 5 | 120 | 100; 200 | 4; 10 | Only `coverage` failed, because that binary has no bundles |
| `60d7bb4` | 16 | 100 | 5,000 | 4 | Passed |
| `60d7bb4` | 9; 24 | 200 | 100; 200 | 4; 3 | Passed |
| `4d2c7c9` | 23 | 200 | 150 | 10 | Passed |

- **Can the new checks fail?** Each fails on an altered history. In a real run without `privatePrefixes` and `readable`, `private records` failed, and every
  probe of that run found the hidden value, the block's too. No check was run against an injected bug. The short form took 53 s on two cores with a debug binary.
- **P6 had a blind spot.** It excused a revert if the standby was detached within two blocks of the fault. A primary that receives nothing and detaches
  its healthy standby looks exactly like that, so one-way cuts get no such excuse. It also ignored reverts by an automatic revoke.
- **The review of `0bc7b52`,** which made `payments` expect the refund of an overtaken join, found it sound. After `outcome_unknown` it accepts a charge or a refund,
  but requires that the wallet and the stake agree. That branch had no test, and now has one.
- **Repeated joins at a match's end.** `docs/reference/keys.md` promises `already_added` or `join_refunded` for a repetition after the end. Through a handle that has seen the end,
  it gets `stale_delegation`. A repetition of a successful join got `outcome_unknown` 21 times in the two runs; the three cases examined in an earlier run overlapped the finish.
  None charged twice, but a caller who has only `outcome_unknown` cannot learn the result by repeating the call once its handle has ended.

## On `87bc487`

A release build, with the TypeScript SDK of the earlier `7215919`. Each seed ran once, and passed all 38 checks. Every block was audited.
Seeds 101 and 103 had `--matches 150 --tables 24`. Seed 102 had the defaults, and 800 writes in its median block. The check was not run at 40,000 matches.
Seed 104 passed the 30 s short form with the SDK of `87bc487`.

| Seed | Seconds | Median matches | Faults | Committed on executors | Reads | Listings with held credits | Keys added; released | Committed calls | Calls in bursts; batches | Longest lock (P4) |
|---|---|---|---|---|---|---|---|---|---|---|
| 101 | 60 | 281 | 10 | 11,613 | 7,997 | 105 | 237; 142 | 4,000 | 1,114; 17 | 5.4 s |
| 102 | 300 | 5,087 | 45 | 87,670 | 46,298 | 699 | 1,722; 1,041 | 30,332 | 4,365; 69 | 8.2 s |
| 103 | 360 | 263 | 47 | 51,382 | 30,658 | 310 | 1,006; 599 | 17,820 | 4,341; 63 | 8.7 s |

`bursts` is new. A batch is counted when one transaction of a block contains several of a burst's names, so at most about an eighth of the calls were in one.
`coverage` requires a granted request of a burst, but no batch. The check fails on ten altered histories, and was not run against an injected bug.

Six of about 40,000 TypeScript slot holders got `invalid` in seeds 102 and 103. None of their transactions applied.

Still not covered: a handle's backlog limit, how long a request waits for a batch, admission, placement and drains by load, payments that
are queued beyond one block, and the limit on a listing's withheld records.

## On `6e359ec`

A release build, with the TypeScript SDK of the same code. Each seed ran once for 300 s, one at a time at a load average of about 30 to 110, and passed
all 38 checks. **A one-off test exceeded P4's bound.** The seeds were chosen beforehand, for an early cut from the clients. Seed 212 had the defaults,
and 800 writes in its median block. The others had `--matches 150 --tables 24`. The check was not run at 40,000 matches.

| Seed | Median matches | Faults | Committed on executors | Reads | Delegations cut from their clients; longest lock | Longest lock (P4) |
|---|---|---|---|---|---|---|
| 212 | 5,187 | 45 | 81,502 | 32,371 | 5; 4.7 s | 6.8 s |
| 213 | 283 | 44 | 41,755 | 21,092 | 0 | 7.2 s |
| 219 | 274 | 45 | 39,371 | 20,798 | 7; 5.2 s | 10.2 s, across two ledger outages |

### Postponed revokes

An executor now revokes nothing until 2 s after its last late checkpoint. No fault of the check slows an executor's link to the ledger, and only two of
those 12 delegations ended by a revoke, so the rule had a one-off test. One executor held a match without a standby or `reassign`, and eight matches of
another client. Each match wrote five random values per second, of 16 bytes in the first. The slow link was the proxy's `congested` condition between
the executor and the voters: 300 ms per burst of at most 8 KiB, or about 218 kbit/s for each connection and direction. The cut began 8 s later.

| Link to the ledger | The other matches' values | Cut from the executor | Their median commit lag | The first match stayed locked, per run |
|---|---|---|---|---|
| Healthy | 4 KiB | The first match's client | 0.6 s | 4.9 s |
| Healthy, with 5,000 more matches and full blocks | 16 bytes | The first match's client | 0.5 s | 4.8 s; 4.9 s |
| Slow | No other match | All clients | | 6.1 s |
| Slow | 16 bytes | All clients | 1.9 s | 6.1 s |
| Slow | 16 bytes | The first match's client | 1.7 to 1.8 s | **38.1 s**; 10.9 s; **21.2 s** |
| Slow | 4 KiB | All clients | 22.2 s | **26.1 s** |
| Slow, until 45.1 s after the cut | 4 KiB | The first match's client | 4.5 s | **48.5 s** |

Every delegation ended as `returned` with the reason `revoked`, so P5 held. In the four long runs a direct write at 16 s got `delegated`, no voter had
a fault, and blocks were 0.4 s apart, so the ledger was not short of CPU. `docs/guarantees.md` extends P4 to an executor that only its clients cannot reach,
and has no exception for a slow link between the executor and the ledger. No earlier binary was tested, so the rule's share of each delay is not measured.

Also not covered: a restarted voter's comparison with `published-digest`, and the 5 s limit of a listing that skips withheld records.

## On `7158984`

A release build, which no longer postpones revokes, at a load average of about 70. **A match that is finishing still exceeds P4's bound.**
The slow rows of the one-off test above are now within it:

| The other matches' values | Cut from the executor | The first match stayed locked, per run |
|---|---|---|
| No other match | All clients | 6.0 s |
| 16 bytes | All clients | 6.1 s |
| 16 bytes | The first match's client | 5.6 s; 6.0 s; 6.0 s |
| 4 KiB | All clients | 6.8 s; 10.8 s, when all nine matches reverted, as P5's limit allows |
| 4 KiB | The first match's client | 8.1 s; 10.0 s |

Each seed ran once for 300 s, one at a time. They were chosen beforehand, for an early `cut_from_clients_congested`. Seed 336 had the defaults, and
seed 333 `--matches 150 --tables 24`. The short form passed, but does not draw that fault.

| Seed | Median matches | Faults; congested cuts | Committed on executors | Reads | Delegations that P4 timed in those cuts | Reverts under P5's limit | Longest lock (P4) | Result |
|---|---|---|---|---|---|---|---|---|
| 336 | 5,158 | 40; 2 | 73,535 | 32,965 | 10 | 5 | **19.2 s** | **Failed `P4 recovery time` and `P3 whole checkpoints`**; 36 checks passed |
| 333 | 285 | 42; 1 | 46,741 | 28,594 | 2, which both failed over | 24 | 8.3 s | Passed |

**The P4 failure is the product's.** The owner sent `finish` during a ledger outage, 11 s before the cut. No revoke ended the delegation, and its final
checkpoint committed 19.2 s into the cut. Two elections cost 1 s each, and all other blocks were 0.4 s apart, so the ledger was not short of CPU.
The one-off test reproduces it without a ledger fault, with the last row's settings and 192 KiB written to the first match just before the cut:

| The first match's owner | Locked, per run | End |
|---|---|---|
| Does not finish | 10.7 s | `reverted`, `revoked` |
| Calls `finish` 0.1 s after the cut | 10.7 s | `reverted`, `revoked` |
| Calls `finish` 0.1 s before the cut | **45.5 s; 45.6 s**, with the link slow until 45.1 s | `returned`, `finished` |
| The same, and calls `revoke` 3 s after the cut | 9.1 s | `reverted`, `revoked` |
| Calls `finish` 0.1 s before the cut, without the 192 KiB | 5.2 s | `returned`, `finished` |

So no automatic revoke takes effect once the executor has received `finish`, and the lock lasts until the final checkpoint commits. Nothing is lost,
but `docs/guarantees.md` has no such exception to P4.

**The P3 failure is a mistake in the check, which has since been corrected.** Two delegations with `reassign` expired in a full block, and their successors
started in the next. Two reads at the height of the expiry showed the old lock with its last committed sequence. `docs/reference/delegations.md` says that reserved
records stay locked, but `P3 whole checkpoints` expected no lock after a delegation's end.

The new fault was not run against `6e359ec`, so it is not shown to detect the postponed revokes.

## On `5f0cb22`

A release build, at a load average of about 40 to 60. **A match that is finishing is now within P4's bound.** In the one-off test whose owner calls
`finish` 0.1 s before the cut, the match stayed locked for 10.7 s and 11.1 s instead of 45.5 s. Both runs ended as `reverted`, `revoked`, with
`rolled_back` for the `finish`, and a direct write then committed.

Each seed ran once for 300 s, and passed all 38 checks. They were chosen beforehand, for an early `cut_from_clients_congested`. Seeds 336 and 353 ran
concurrently. Seed 353 had `--matches 150 --tables 24`, and the others the defaults.

| Seed | Median matches | Faults; congested cuts | Committed on executors | Reads | Recorded finishes pending at such a cut | Longest lock (P4) |
|---|---|---|---|---|---|---|
| 336 | 5,157 | 37; 2 | 67,319 | 24,362 | 0 | 12.8 s |
| 353 | 283 | 47; 1 | 41,442 | 23,490 | 3 | 12.5 s |
| 349 | 5,175 | 44; 1 | 71,720 | 34,380 | 1 | 10.4 s |

Each longest lock was in a congested cut that overlapped two ledger faults. A seed does not fix the timing, and seed 336 did not repeat the condition
of its failure. In seed 353, one pending finish ended by a revoke after 11.7 s, and two committed after 1.2 s and 12.5 s.

**`P3 whole checkpoints` is corrected.** A reserved record must show the expired delegation's lock and exactly its last checkpoint, until a successor
starts, the name has an outcome, or 10 blocks have passed. It may be unlocked earlier only after the owner sent a revoke, or after three successors in a
row expired. The history of seed 336 on `7158984` now fails only `P4 recovery time`. Seeds 336 and 353 started before the correction, and their histories
were checked again with it.
None of their reads showed a reservation. Six reads in seeds 336 and 349 showed no lock after an expiry with `reassign`, each after the owner's revoke or close.

## Release 0.2.0

`--deployment` adds what this release promises. Its author wrote none of the product, and wrote the workloads and checks from the manual and the SDK's
interface. The source was read only to inject bugs and to trace a finding.

### What the brief and the manual promise

| Promise | Source | Check |
|---|---|---|
| `applied`, then one outcome. Committed state is never lost. A rollback goes to the last checkpoint, and clients are told. | Brief, P1 | The four `P1` checks, `show outcomes` |
| One writer per record. Direct writes and zombie commits are refused. | Brief, P2 | The two `P2` checks |
| Readers see whole checkpoints, which only move forward. | Brief, P3 | The two `P3` checks, on voters, the replica and the archives |
| A silent executor's records are writable within 15 s, also in a revert storm and without datagrams. | Brief, P4 | `P4 recovery time` |
| A backlog, an election or an outage reverts no healthy match. | Brief, P5 | `P5 healthy reverts` |
| One executor's failure rolls nothing back while a standby is attached. | P6 | `P6 standbys` |
| 800 writes per block of 400 ms. | Brief | `budget` |
| Items and money are never duplicated or lost. | Brief, payments, keys | `conservation`, `payments`, `changing keys`, `joins`, `temporary records`, `bursts` |
| A rolling upgrade reverts nothing and stops no match, and installed clients keep working. A node can go back until `finalize`, which names the old voters. The old binary then refuses to start. | P7, operations | `P7 upgrade`. All clients and the load stay on the old release. A pause may last 6 s. |
| A consumer gets every change once, in order and in whole blocks, from either archive, also one that lost its disk. Without a height it first gets the settled view. A key's history has the same changes. | P8, history | `P8 order` |
| A copy equals the ledger in every unlocked record, and names each lock's lineage. | History | `P8 copies` |
| A copy shows one whole checkpoint per delegation. | History | `P8 whole checkpoints`: a market's money and items after every block |
| No change names a private record. | History | `P8 privacy` |
| A subscriber gets every update in order, or `updates_dropped` or `rolled_back`, on an executor and on a relay. | P9, subscriptions | `P9 subscribers` |
| A recording has every committed transaction and no other, or marks a hole, which only an executor's death causes. | P9, recordings | `P9 recordings`: live, after the match, and again after all wipes |
| A delayed token shows only committed states of that age, opens nothing on an executor, and reads no private record. | P9, subscriptions | `P9 delayed tokens` |
| A slot's presence alternates and is true within 5 s. Observers get none. A failover disconnects nobody. | Presence | `presence`, with 1 s for the delivery |
| A message reaches only its recipients, at most once, in order with the updates, and needs `maySend`. | Presence | `messages` |
| A reset ends the old tokens for good and runs once. A renewed token outlives the first. An input that `maxQueueDelayMs` refuses has no effect. | Delegations | `seats`, `show outcomes` |
| A program's upgrade runs once, between two calls, and changes nothing if it traps. | Programs | `program replacement` |
| An executor that returns within `recovery_timeout` loses nothing, and a recovery overwrites no write. | Delegations | `recovery timeouts`, `recoveries` |
| A standby is in another zone, so a lost zone reverts no protected match. | Placement | `zones` |
| Records on disk stay intact and linearizable through kills, old and empty disks, and a lost store. | Operations | `imported records`, `agreement`, `corrupt files` |
| A backup has the agreed state of its height. A restore has those records, repeats no number, and refuses the old chain's clients and heights. | Operations | `backups` |

These promises are not checked here:

| Promise | Why, or where else |
|---|---|
| The peak of 40,000 matches, the latencies, and P9's "no audience delays a player" | They need a machine to themselves. `bench` measures them. |
| Power loss, clock jumps | A killed process keeps its unsynced writes. The simulator has both. |
| 7 days of retention, and the byte limits of history and recordings | A run lasts 15 minutes. |
| The PostgreSQL sink, proxies, quotas, regions, Kubernetes, `manage`, the upgrade from 0.1.0 | They have their own tests. |
| The Rust, C, C# and Python SDKs | Only through the commands and the load. All share one core with TypeScript. |
| A filtered token's recording, a recording with added keys, a program's presence handlers and messages, a slow spectator | No workload has them. |

### Method

`leasehold init` generates five voters, a replica, two archives, two relays and the executors, in three zones, with TLS and 200,000 imported records. Each node has its own network
namespace, and nftables drops packets, so a cut takes datagrams too. The proxies of the earlier check forward no datagram, so that one always runs with the probes blocked. It alone has congested links, so a release needs both.

Three phases each have concurrent faults of the voters, the executors, the archives and the relays, while all datagrams are dropped for 10 s at a time. After each, one zone is killed
and wiped, paused, or disconnected, for 17 s. Twice all nodes are killed at once, and two voters and an archive return with empty or old disks. Half of the nodes are upgraded after the first phase, so the
second runs on both releases. The rest follow, with `finalize`. Two backups are taken under load, and the one of a past height is restored at the end.

All earlier workloads run too, except the impaired routes. The new ones are `shows.js`, `feeds.js`, `replacements.js` and `cold-records.js`. `test/deployment-checks.test.js` alters a valid history in about 90 ways.

### Injected bugs

One debug build of `87d9b86c` had all of them behind an environment variable. Four runs of seed 5, with 50 background matches, each enabled several.

| Promise | Bug | Failed check |
|---|---|---|
| P1 | `committed` covers one transaction too many. | `P1 outcomes`, `P1 durability`, `show outcomes` |
| P2 | The ledger accepts direct writes to some delegated records. | `P2 single writer` |
| P3 | A default read is local. | `P3 freshness`, `imported records` |
| P3 | A read is answered one log entry early. | **None** |
| P4 | Leases expire 30 blocks late. | `P4 recovery time` |
| P5 | A renewal gives a third of the TTL. | `P5 healthy reverts` |
| P6 | The ledger promotes no standby. | `P6 standbys`, `zones` |
| P7 | A drained executor exits at once. | `P7 upgrade`, `drains` |
| P8 | An archive loses one change of each page that it copies. | `P8 order` |
| P8 | A settlement omits deleted records. | `P8 copies` |
| P8 | The settled view has private records. | `P8 privacy` |
| P9 | A relay gives all delayed tokens the shortest delay. | `P9 delayed tokens` |
| P9 | A relay reports no rollback. | `P9 subscribers` |
| P9 | Missed updates arrive without their changes. | `P9 subscribers` |
| Messages | A message reaches every slot. | `messages` |
| Seats | A reset keeps the holder's channel. | `seats` |
| Presence | A slot whose connection has closed stays connected. | At first **none**; `presence` once half of the silent players also lost their connections |

The early read is probably stale for only milliseconds, and the recorder's event loop lagged by more. The simulator has that bug as `read-before-publication`.

### Runs before the last fixes

On `87d9b86c`, at a load average of 150 to 500 on 32 cores. The times are those of the three phases.

| Seed | Run | Median matches | Faults and restarts | Committed on tables | Changes | Shows | Longest lock (P4) | Longest pause (P7) | Result |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 30 s, no upgrade | 204 | 18 | 8,347 | 17,438 | 20 | 6.3 s | | Mistakes 1 and 2 |
| 2 | 240 s | 420 | 93 | 45,839 | 57,043 | 112 | 6.5 s | 0.7 s | Passed |
| 3 | 360 s | 222 | 120 | 61,102 | 82,300 | 169 | 7.1 s | 1.5 s | **Bug 378**; mistake 3 |
| 6 | 240 s, full blocks | 5,082 | 79 | 41,370 | 64,501 | 136 | 6.9 s | 2.6 s | Mistake 4 |
| 6 | The same after its correction, no upgrade | 5,099 | 66 | 38,251 | 54,573 | 112 | 6.5 s | | Passed |
| 4 | 300 s without `--deployment` | 278 | 37 | 39,036 | | | 8.5 s | | Passed |

**Bug 378.** Each failover or move restarts the 5 s of a player that is already silent. During the upgrade, two disconnects took 7.2 s and 8.8 s. `presence/moves-delay-disconnect` reproduces it.
While the bug is open, `presence` restarts its limit at a move, and the summary counts those cases as `delayedDisconnectCount`.

The mistakes in the check:

1. `P6 standbys` looked for the standby's fault only up to the block before the expiry. When all nodes are killed, that block precedes the fault. It now looks up to the expiry.
2. `backups` expected no lock after a restore, but the ledger continues the delegations that have `reassign`.
3. `presence` lacked the documented pauses. A disconnect took 12.7 s across an election, which fits 2 s of throttled output after it and a restarted timeout. That cause is inferred, since no metric shows the throttling.
   The limit now restarts 2 s after any two blocks that are over 1 s apart.
4. Five disconnects took up to 14 s on a full ledger. The first guesses were the dropped datagrams, which a case refuted, and throttling, which a traced build refuted. In each of those shows a join had taken over 3 s,
   after which a player reports its executor, and a report pauses the timeouts for 12 s. The manual has that exception. The players now join without `autoRevoke`, and the limit is unchanged.

### On `64237026`, the final code

The release build, its SDK, and a next release from the same commit. Every run is listed.

The first five ran at a load average of 300 to 430, beside the soak and the simulator's sweep. **None passed all checks.** The recorder is one process and is also every recorded client, and it was starved:
its 200 ms timers took up to 4.4 s, and the executors logged "no writer reaches it" without a fault.

| Seed | Run | Median matches | Faults and restarts | Committed on tables | Changes | Shows | Longest lock (P4) | Failed checks |
|---|---|---|---|---|---|---|---|---|
| 21 | 300 s without `--deployment` | 5,139 | 28 | 15,803 | | | 7.4 s | `handle continuity`, `impaired routes`; mistake 5 |
| 21 | The same, with each node in its own session | 5,132 | 37 | 29,908 | | | 10.5 s | `impaired routes` |
| 22 | 300 s, no upgrade | 152 | 87 | 35,415 | 48,609 | 98 | 6.8 s | `handle continuity` |
| 23 | 300 s | 363 | 106 | 32,891 | 49,957 | 96 | 7.2 s | `handle continuity`, `presence` |
| 24 | 240 s | 5,020 | 81 | 21,169 | 38,398 | 77 | 6.7 s | `P7 upgrade`, `presence`, `coverage`; mistake 6 |

No check of P1 to P6, P8, P9 or the money failed after the two corrections below. The other findings stay as they are, and no limit has changed:

| Finding | What the record shows |
|---|---|
| Five calls got `overloaded`. | Each handle was 2 s behind, which is the documented limit of its backlog. The workload's 100 ms timer had taken 1.2 s or more just before. |
| Three transactions waited 6.4 to 7.9 s during a step of the upgrade. | They were sent 14 s or more after its last restart, while the recorder's timers took 2 to 3.6 s. |
| Twice a route that dropped its connections cost an automatic revoke, without a rollback. | The median acknowledgement of all tables took 0.2 to 1.8 s then. A case with the first one's steps replaced the connection after 1.4 to 1.6 s, in three of three runs. |
| Two disconnects took 7.3 s and 15.7 s. | In the first, the remaining players were stalled too, which is a documented pause. The second has the length of a report and followed a failover for silent writers. **Its cause is not traced.** |
| 77% of the blocks were audited. | The recorder fell behind the blocks that nodes serve. |

5. `P6 standbys` took the last placement that the recorder had seen. A failover had been sealed 0.1 s before the fault and seen 0.4 s after it, so the delegation was already unprotected. The check now uses the seal times.
6. `backups` compared a match that had `reassign` and timed out three blocks after the backup's height, and so before the restored chain was listed. That false alarm remains: an exemption in `47ef59e7` covered the whole market of the match, and was removed.
