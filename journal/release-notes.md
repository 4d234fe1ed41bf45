# Detailed release notes

The [changelog](../CHANGELOG.md) is the summary for users. Numbers in parentheses are [bugs](bugs). The builds before 0.1.0 have no version number, and are named by their commits.

## 0.2.0, up to `87d9b86c`

### Added

- An OCI image and a [Helm chart](../docs/guides/kubernetes.md), whose executors and relays scale without `init`.
- [Metrics and alerts](../docs/guides/monitoring.md) for disks, memory, open files, connections, certificates, every byte limit and the PostgreSQL sink.
- Checkpoint models have a second format, whose deltas are about 6% shorter on recorded games. A fleet of small executors gets its first model sooner.
- An HTTP read of records costs a node half as much. `ledger --save-backup` takes `--height` on an archive, and `bench` takes `--upgrade-to`.
- For containers: `stop_timeout` makes a voter wait until its stop is safe and bounds a drain, `requires_start_command` replaces the start marker, and an executor takes its name from the environment.
- A [Python SDK](../docs/reference/python-sdk.md), typed and for asyncio, and a [Unity package](../docs/reference/csharp-sdk.md#unity). `ca_pem` passes the certificate authority as text.
- `scripts/build-release` builds [packages](../docs/guides/installation.md) for Linux, Windows and macOS. pip and npm also install from a git URL.
- Every SDK and the command line work through [one URL](../docs/guides/proxy.md) of a proxy or a load balancer (306). `[proxy]` makes `init` configure nginx. Executors have a `public_address`, and all nodes `trusted_proxies`.
- `bench` measures and checks subscribed players, spectators and watchers. Rust's `Client` has `count_received_bytes`.
- A ledger node's two listeners share its open files, so either holds 13,000 connections under a limit of 20,000. `max_connections` is 16,384 by default.
- [Delayed tokens](../docs/reference/subscriptions.md#delayed-tokens): `issueObserverToken({ delayMs })`, `token --delay`, and `delay_s` in `bench`. The arena has Watch and Replay.
- [Recordings](../docs/reference/recordings.md): the option `record`, `readRecording` in every SDK, `leasehold recording`, and two alerts. Executors need `archives`, which `init` writes.
- [Relays](../docs/reference/subscriptions.md#relays) serve 16,384 spectators each from one subscription: `leasehold relay`, `dev --relays` and `[[relay]]`.
- [Subscribers](../docs/reference/subscriptions.md) get only the changed bytes, continue after a reconnect or a failover, and can combine packets with `updateIntervalMs`.
- `resetSlot` gives a [seat](../docs/reference/delegations.md#seats) to another player, `renewToken` replaces a token without a reconnect, and `maxQueueDelayMs` refuses stale inputs.
- [Rolling upgrades](../docs/guides/operations.md#upgrade) from this release on: `manage upgrade`, `leasehold upgrade status` and `finalize`, and the alert `LeaseholdUpgradeUnfinished`.
- Ledger nodes keep their records [on disk](../docs/reference/quotas.md#measured). A restart and a snapshot no longer read or write all of them, and `backup` and `restore` need no memory for them.
- [Zones](../docs/internals/placement.md#zones): a standby is in another zone than its primary, and admission keeps room for the loss of one (291).
- `leasehold backup --height` saves the state as of a past height, and archives serve `/v1/changes` and `/v1/records/history`.
- [History](../docs/reference/history.md): `[[archive]]` and `dev --archives`, `followChanges` and `readHistory` in every SDK, `leasehold changes`, `history` and `sink postgres`, a record's history on the dashboard, three alerts, and `[feed]` in `bench`.
- `GET /v1/holding-delegation` finds a key's active or resumable delegation.
- An executor that returns after a revert [recovers](../docs/reference/delegations.md#recovery) the transactions that it had applied. The term `recovery_timeout` says how long the ledger waits for it.
- A delegation can list its `public` keys and prefixes, which makes all its other records private.
- `bench` has the targets `executor_all` and `zone`, and measures `unrecovered_reverts` and `protected_reverts`. A match group has `key_layout`, and a report `ledger_memory_gib`.
- Matches with scattered keys start about three times as fast, and retain a fraction of the memory.
- `init` checks an import of any size and order in bounded memory.
- `leasehold program replace` and a handle's `replaceProgram` switch running matches to another program, whose `handle_upgrade` converts their records.
- [Presence and messages](../docs/reference/presence.md): the events `presence` and `message`, `sendMessage`, the token option `maySend`, a program's `handle_connect`, `handle_disconnect` and `send_message`, and `leasehold listen` and `send`.

### Fixed

- On Mono, `ApplyAsync` threw `MissingMethodException` (308).
- `npm pack` and `scripts/test` no longer install a toolchain. On a terminal, the workspace's `npm run build` asks first.
- Spectators leave a relay that is cut from its executor or from the ledger (343 to 345), and return to a restarted one (349). A burst drops none of their updates (346), their close reason is the executor's (347), and malformed `relays` are refused (348).
- A browser reconnects at once after an outage also on a cross-origin isolated page, and behind a proxy that answers with 502 (part of 83). Event streams pass nginx's default buffering and timeouts.
- Large watch blocks travel in parts, so the SDK no longer moves a watch while its node builds one. An SDK's watch of a delegation downloads only the changed bytes, unless it has records that the client may not read.
- A dead executor's records return within 15 s also with blocks of up to 4.5 s, and across repeated elections and outages (311). Repeated freezes of all voters expire no healthy lease, also with UDP blocked (205).
- The dashboard's search found no match by name or number, and showed a resumable match's record as free (302).
- A late final checkpoint (62), intermittent delays beside a standby (68), and 10 s without the ledger on all executors (290) no longer roll back matches. With a `recovery_timeout` of 60 s, neither does a link with a deep queue (245).
- TypeScript ignored misplaced options (294), and dialed executors without TLS if `ledgerUrls` had `wss://` (297).
- A copy can follow a prefix however long its listing takes (305).
- Ended matches no longer fill the default quota within a day (304).
- A read-only configuration directory disabled the guard against starting a chain twice (298).
- An arena tab paid for a match on the wrong chain after the server had restarted (303).
- A checkpoint of which only the start arrives neither postpones its revoke nor stops the other matches of its executor (320).
- A match without a standby that reverts before its executor has loaded it is recovered too.
- A public certificate locked out clients that connect by IP address (307).
- A failover or a move during a program's replacement does not stop the match (318).
- Errors in profiles, and a missing `ca`, name their cause (310).
- Neither `max_bytes` nor an abandoned match's `program_error` reveals a private record (40, 295). `restore --trust` revives no replaced administrator key (296).
- Later outcomes do not overtake a queued refund (299). A repeated join gets `already_added` on a slow link too (253). Delayed checkpoints do not take the usage beyond a quota's documented bound (217).
- Matches whose clients return after an outage continue instead of reverting (288). A client reports a lost executor also on a slow link (187, 281). A long call causes no failover (218).
- A subscriber gets `updates_dropped` for the updates that it missed without a connection (293).
- A cancelled or timed-out `delegate` leaves no lock and no fee behind (300). Repeat such a call within 15 s to keep its match.
- No key that a token's `readable` hides is public on the ledger, whoever adds or creates it (42).
- Replacing a running match's program unlocks no record, so no waiting write abandons it (292).
- A sudden delay of 1 to 2.4 s each way between an executor and the voters no longer expires its lease (105).
- A slow, congested or lossy link into the leader rolls back no healthy match (277, 286), and checkpoints commit although it drops large packets (289). An upload continues after an election (171).
- A nearby client whose output an executor throttles is not left silent for many seconds (309).
- A draining executor whose lease has expired recovers its matches before it exits (312).
- A standby returns a revoked match that its primary cannot commit (321, 366). A writer that returns with a pending read keeps its match (322).
- With steady blocks of up to 4.5 s, and across repeated ledger outages, `revoke` and the return from an executor that its clients have lost take at most 15 s (340 to 342), and a standby takes over from a primary that has failed before (338). A slowdown during a revoke, or a further fault such as a slow uplink, can still delay it ([bug 61](../README.md#known-issues)).
- A checkpoint uploads over a path that closes each connection after some kilobytes, and stops no other match (339).

## 0.1.0 (`cc5a119c`)

### Upgrade from `310bec8`

Data directories, backups, keys, tokens, profiles and configuration open unchanged. Blocks have version 5, an executor's new range revoke has transaction version 4, client and executor connections have 4, and peer connections 5.
The releases refuse each other's connections, so there is no rolling upgrade, and no way back. Balances that a fixed bug has already changed stay as they are.

`published-digest` has version 2, the principal log 3, client histories 3, and tokens 4; each reads its earlier versions. A ledger node on a slow disk adds the file `tail-copy`. A ledger node needs 66 GiB of disk at the default state limit, instead of 50, and at least 1 GiB of memory at any limit.

1. Take a backup with the old binary. Finish any `key rotate` of a file whose name does not end in `.key`, because those now use `FILE.next` and `FILE.previous`.
2. With the new one, run `leasehold init`.
3. Run `manage stop`, `manage install` and `manage wait` on all nodes. Reload Prometheus, whose configuration and alerts have changed.
4. Start the applications on the new SDK within 10 minutes, so that they can resume their matches.
5. Rebuild and deploy each Rust program that uses `draw_random` for secrets. Old modules keep running, with the predictable generator.

### Incompatible changes

| Change | What to do |
|---|---|
| After a late fee, an unguarded `put`, `patch` or `delete` of that balance fails with `unguarded_overwrite`. | Use `add` and `transfer`, or guard the version or the value. |
| A join that pays into a held record gives it, and the added keys, an executor version. | On the executor, guard with the handle's version, not the ledger's. |
| A replay becomes a rollback if a join could change its result. | Handle `rolled_back`, also with `replay`. |
| On a handle that waits for a resume, `submit` reports `Ended` as a rejection event, not as its return value. | Handle the event, or check the connection state. |
| `revoke`, `resume`, `abandon` and `quota` report `outcome_unknown` if they may have taken effect. A batched `delegate` that times out names no transaction. | Repeat the call. |
| An open that fences a holder waits for a checkpoint, and `read` waits while its executor is suspended. Both wait through a ledger outage. | Allow 1 s for a takeover. |
| A watch reports a record once, without a value, when it becomes private. It ends with `expired` or `unauthorized` when its token's right to private records does. | Test `isPrivate` before `getInteger`. Renew the token. |
| Only a principal that may read a resumable match's private records can lock them. | Wait for the match's outcome. |
| Once finishes' credits have added a sixteenth of a quota, or at least 32 MiB, beyond it, a finish with credits gets `quota_exceeded`. | Raise the quota. |
| A finish's credit to a record of 4 KiB or more can be `queued`. A follower refuses more than 2 blocks of writes per principal and block with `overloaded`. | Wait for the credit. Repeat the write. |
| A listing reads all pages at one height, and fails with `gap` if it pauses too long. `Consistency` has a new variant. | Start it again. To page by hand, use `list_records_at`, or `height` over HTTP. |
| A raw `Extend`, `Revoke`, `Close` or `Resume` of one delegation that fails is refused, and has no receipt. Every `/v1` path refuses unknown parameters. | Handle the refusal. Remove such parameters. |
| A credit to a private record of a match that another principal abandoned reads as `queued` for up to 10 minutes. | Let the owner `close` the match. |
| A TypeScript method refuses an option name that no method has. `transfer` and `new Client` refuse any unknown one. | Remove it. Use `slot: null` instead of `readOnly`. |
| A `leasehold_call` that times out no longer retries its transaction. | Resolve its `transaction_id`, or repeat a call that names none. |
| A `delegate` with fees that times out waits through a ledger outage for its refund. | Cancel the call, or close the client, to stop waiting. |
| A player's handle reports an unreachable executor too, unless its token came from a handle with `auto_revoke` off or from an earlier release. | On the command line, issue the tokens of a match that should wait with `--no-auto-revoke`. |
| `add_keys` succeeds only once a checkpoint has the addition, about one block later. | Allow 0.4 s more for a join. |
| A rollback's state, `get_checkpoint` and `/v1/delegations/N/checkpoint` are exactly the last checkpoint, without pending joins. | Take such a join from the successor's state or from the result of `add_keys`. |
| A transaction that writes a public key under an owned prefix fails with `invalid` if a token of the same client hides that key. | Pass `filterOnly`, or extend `readable` or `privatePrefixes`. Until the refusal, which needs a read of the ledger, the handle's later transactions wait. |
| In HTTP and `--json`, a delegation's program fields are `null` instead of absent. | Test for `null`. |
| A malformed value, amount or limit, an empty `apply` and a `token` without rights exit with 2 instead of 1. | Expect 2 for every syntax error. |
| `manage install` deletes the backups and imports of earlier chains from `/etc/leasehold`. | Keep your own copies. |
| `manage kill` and `manage stop` exit with 1 if they cannot copy a node's last principals. `key rotate` changes the target of a linked key file. | Repeat the command before a restore. Make the target's directory writable. |
| While blocks are slow, a silent lease can end before its `expiry_height`. | Read the lease instead of computing its end. |
| A stopped executor, also an idle one, waits for the ledger without a timeout. | Use `manage kill` or a second signal if the ledger will not return. |
| In a match with more than 1,000,000 fuel, a call traps after 2 s, so its result can depend on the host. | Split such work over several ticks. |
| `restore` leaves out a right that an older principal log shows as withdrawn, unless it has the height of a later grant. | Check what `restore` prints, and use `--trust`. |
| Voters refuse to continue a chain that has lost committed blocks. | Use `leasehold ledger --save-backup` and [restore](../docs/guides/operations.md#restore). |
| A rebuilt Rust program draws other numbers from the same `random_seed`, and uses more fuel per draw. | Record such tests again. |

### Fixed

Each number has a file in [`bugs/`](bugs). [Known issues](../README.md#known-issues) lists what remains.

- Refunds, replays, late fees, remainders, aliased transfers and a timed-out `delegate` no longer create, destroy or strand money (1 to 3, 8, 10 to 13).
- A fenced holder cannot write on a successor, and a match whose checkpoints are refused commits or ends (5 to 7, 97). No recovery reuses a delegation number (4).
- A failed sync, a corrupt end of the log or a restart during a catch-up no longer hides a lost block, and a result is shown only once three voters have synced its hash (96, 109, 111, 144, 149).
- The payout example pays only to wallets, and survives an outage and a backlog (9, 142, 143). It waits for a missing permission or quota (184, 190). Update your copy.
- Watches report deletions, refunds and held credits (14 to 16).
- Chained fees are refunded in full (135). A listing is one atomic read (113), only a request that took effect has a receipt (89, 141), and a subscriber learns of missed final updates (114, 140).
- Results of `add_keys`, `revoke`, `resume`, `read`, receipts, rollbacks and delegation listings agree with the ledger (17 to 25, 27 to 30). C streams and subscribers skip nothing (26).
- A restore keeps timers, deadlines and repeated withdrawals, repeats no lease ID, and installs its backup privately (31, 35, 39).
- Large fan-outs and anonymous requests no longer stall an executor or exhaust a node's memory (32, 33).
- Reader tokens' expiry and `max_bytes` are enforced (36, 43), and no payment bypasses a withdrawn prefix or a quota's reserve (34, 41). Another principal can neither publish nor detect a resumable match's private records (101, 134, 157). Receipts, random draws and the errors of `delegate` no longer reveal private records (37, 38, 40).
- A dead name server or a slow link between voters no longer stops the ledger (44, 45).
- A former primary takes matches again (54), handles recover after a reconnect (59), and returned records are writable at a full quota (60).
- The chain advances with slow disks and links, a stalled leader, a lagging voter, unusable files and many replicas (46, 55 to 57, 77, 95, 123, 145).
- No application's requests delay an expiry or exhaust a node's memory through copies (47, 52, 53), and a silent lease also expires by time (61).
- Every delegation commits or ends, also on a slow, distant or lossy link and under overload (48 to 51, 58, 119 to 122, 133, 153, 154, 160).
- Congestion, a faulty path to the leader, a program's failure or long call, rebalancing, a withdrawal and signals roll back fewer healthy or protected matches (62 to 72, 86, 87, 100). A subscribed writer replays (138).
- Calls and watches complete or fail on slow links (53, 125 to 128). The C, C#, Node and browser SDKs no longer exhaust memory, hang on a name, or break in a bundler or a forked child (79 to 83, 93, 129, 130).
- Moves, small budgets and long intervals cause no false refusals (84, 85, 118, 159). `resume --program` works beside `auto_resume` (88).
- A restore revives no key that a surviving node or a command shows as withdrawn (102, 116, 117, 150). `manage` refuses an outdated copy of `deployment/`, checks the chain's ID, and installs atomically (75, 110, 112, 124).
- `status`, `backup`, `init`, the alerts, the dashboard, the arena and `bench` are corrected (73, 74, 76, 78, 90 to 92, 107, 115, 146, 147).
- Corruption of an acknowledged write is detected or repaired at any sync time (111). A voter that has never received a block does not count as a lost disk (164).
- No revert undoes a join that has succeeded, and a join's result agrees with the ledger (25, 148, 175, 209, 210). Two calls of `resume` or `revoke` do not get each other's results (189). Fences and joins do not postpone a due checkpoint (225).
- An abandoned delegation shows no private records that its owner has delegated again (180). A client refuses to create a public record that its tokens hide (42). Anonymous requests neither cause a failover nor exclude a standby (176, 177).
- The 15 s hold with even blocks of up to 3.5 s, and across one-way cuts (61, 186, 187).
- Distance, slow blocks, lost large packets, pauses of the ledger and returning writers neither stop checkpoints nor revert healthy matches (49, 69, 161, 162, 170, 171, 185, 188, 205, 215, 216). A standby attaches at round trips of up to 2 s (206).
- One owner's copies, token rules, long calls or writes do not stall the others (32, 163, 166, 181, 207, 218). An executor replaces a stopped compiler (178), and commits its growth when its allowance shrinks (217).
- A stalled disk delays no election, and a snapshot's transfer continues on a new connection (165, 167). `backup` survives slow links, a corrupt node and an interruption (168, 192, 193).
- `restore`, `manage stop`, `manage install`, the procedure for a dispute, `resume --program` and `extend` are corrected (169, 191, 194 to 196, 200, 208), as are exit statuses and error fields (94).
- A timed-out `delegate` is refunded across an outage, and a timed-out C call is not sent later (183, 197, 236, 273, 274). Connections try a name's other addresses (182). A slow C# reader is limited to 64 MiB, and a full heap does not end the process (198, 199). TypeScript's `transfer` refuses unknown options (201).
- A reset between voters no longer makes an executor revoke or roll back a match (226). A draining standby does not exit before its promotion is decided (280). An unused connection does not delay the report of an unreachable executor (241).
- An abandoned match's `program_error` stays private with its records (242). `restore --trust` revives no replaced key, and an interrupted `backup` leaves no copy (243, 244).
- An executor does not revoke a match whose state arrives slowly, and a promoted standby commits although large packets are lost (227, 233, 285). One served writer does not delay a mass revoke, which omits matches that were promoted meanwhile (172, 232).
- A watch passes any number of failed nodes, and a client leaves a dead leader during large writes, and a relay without a leader (250 to 252, 275). A join that is repeated on another handle gets `already_added` (253).
- An internal error of the C# SDK leaves no task pending, and the arena seats a player whose retried join had paid (254, 255).
- `manage`, `principal`, `key` and `backup` report a full disk truthfully, and `manage install` fills none (260 to 262, 268). Files that root created no longer stop a voter (256, 263). Alerts fire while voters keep restarting, and a restart raises no false one about reverts (264, 269).
- `key rotate` follows a link, `init` syncs `principals.toml`, and a repeated `init --rotate-authority` finishes a failed step (265 to 267).

A checkpoint takes about 2 bytes more, and a commit up to 15. A block takes one more round trip between voters, and a log write one more sync. A slow disk writes each byte twice.
A join takes about one more block, and an open that fences a holder one more round trip. [The journal](cost-of-fixes.md) has the measured costs.
While commits are late, an executor slows its backlogged client connections. One principal gets at most 90 ms of the leader's processor time per block and class.
Below a `max_state_bytes` of 11 GiB a block runs fewer payments of ended delegations, at least 1,024. An executor revokes a delegation that it cannot load at all.
Just after an attachment or a switch, a failover can take one round trip longer. A new standby's copy waits for a checkpoint with a deadline.

## `310bec8`

### Upgrade from `a5ade5c`

Data directories, backups, keys, tokens, profiles and configuration of `a5ade5c` open, and are migrated on load. So does the stored data of earlier releases.
The releases refuse each other's connections, so there is no rolling upgrade, and no way back.

1. With the old binary, compare the nodes' `state_hash` at equal `height` in `leasehold status --json`. If they differ, [the chain has forked](details/operations.md#a-chain-that-forked-under-a5ade5c).
2. Take a backup with the old binary, from a node of the majority.
3. With the new one, run `leasehold init`.
4. Run `manage stop`, `manage install` and `manage wait` on all nodes. [Nothing is rolled back](../docs/guides/operations.md#upgrade-a-stopped-cluster).
5. Start the applications on the new SDK within 10 minutes, so that they can resume their matches.
6. Reload Prometheus with the `alerts.yml` that `init` wrote.

From `a4b9bbc`, these steps and [those of `a5ade5c`](#upgrade-from-a4b9bbc) are one upgrade.

### Incompatible changes

| Change | What to do |
|---|---|
| Repeating `delegate` with a name, but with other operations, fees or terms, is `name_conflict`. | Repeat the same request, or use `attach`. |
| An `add_keys` that changes a balance runs once per name. Repeating it after a release is `already_added`. | Give a second join or purchase a new `request_id`. |
| An `add_keys` that its executor declines, or that a finish overtakes, is refunded and fails with `join_refunded`, not `outcome_unknown`. | Handle the new code, and drop your own refund. |
| When many matches end at once, their refunds and held credits can land some blocks later. A write or a lock still sees them, or gets `overloaded`. | Do not expect a refund in the first read after its outcome. |
| Issuing a token whose `readable` hides a public record is `invalid`. | Make the record private, or pass `filterOnly`. |
| In a token's `operations`, `add` allows every offset again, as in `a4b9bbc`. | To allow one integer only, use `increase` and `decrease` rules. |
| New delegations get `overloaded` when the executors are saturated, or [could not carry a failover](../docs/internals/placement.md#admission). A busy executor moves delegations, also those that named it. | Add executors. Follow successors, as handles do. |
| A match whose program fails is resumable. Its outcome and its refunds come when it is closed, or after 10 minutes. | Watch for the end reason `program_failed`, and resume or close it. |
| A program's random numbers are secret, also in running matches, so they differ after a rollback. | For tests and replays, pass `random_seed`. |
| A tick period keeps its fraction: 16.67 ms is 60 Hz, where it was 16 or 17 ms. `tick_period_ms` in JSON can have a fraction. | Pass a whole number for the old rate. |
| Float divisions and square roots cost 4 units of fuel, and calls and branches that move 32 or more values cost more. A module's compilation may take 512 MiB and 20 s. | Check `program_fuel_total` of a program near its limit, and raise its `fuel`. |
| `GET /v1/blocks/HEIGHT` shows consecutive commits of several executors as one transaction of the `kind` `bundle`, without an `id`. Added keys count in the new class `join`. | To find a commit, [split the bundle's `raw`](../docs/internals/scheduling.md#bundles). |
| `restore` leaves out a key or permission that the backup's principal lacks, unless this release has logged its later grant. | Pass `--trust PRINCIPAL`, or run the commands that it prints. |
| Once its executor keeps applying less than is submitted, a handle refuses transactions beyond a backlog of about 2 s, with `overloaded` (`BufferFull` in Rust). | Skip the tick, or merge it into the next one. |
| systemd kills an executor that has not drained in 15 minutes, which reverts its delegations. | Do not stop an executor during a ledger outage. |
| Rust: `Event`, `Action` and `OperationFailure` have new variants. `Placement`, `TokenOptions` and `Update` have new members, and `ProgramTerms` has `tick_period_ns`. | Add the match arms and the members. End a `Placement` literal with `..Placement::default()`. |

### Added

- [Private records](../docs/reference/private-records.md), which ledger nodes withhold from other readers until the outcome, and [temporary records](../docs/reference/keys.md#temporary-records), which they delete with it.
- [Placement](../docs/internals/placement.md) follows each executor's utilization, rebalances, and keeps a match and its standby in one region.
- A drain [switches](../docs/reference/standby.md#planned-switches) a protected match to its standby, under the same delegation number. A handle reports `failed_over`.
- Ledger nodes publish only states that three voters have computed, and a node with another one [repairs itself](../docs/guides/operations.md#nodes-that-disagree).
- A late joiner can [pay into a pool](../docs/reference/payments.md#fees) that the match holds. Reads say [why a credit is held](../docs/reference/payments.md#credits).
- Programs may use 128-bit SIMD.
- [Fixing a live match](../docs/guides/programs.md#fixing-a-live-match): `resume --program`, `--fuel`, `program run`, `get_remaining_fuel`, and errors and alerts that name the cause.
- The SDKs [batch new delegations](../docs/internals/scheduling.md#batches-of-new-delegations) during a backlog, so a burst of matches starts sooner.
- Commits of many executors [share writes](../docs/internals/scheduling.md#bundles), joins do not wait behind new matches, and checkpoints with a model commit sooner.
- The [dashboard](../docs/reference/dashboard.md) shows replicas, lost executors, unprotected matches and programs. The [arena](../examples/arena/README.md) has fog of war and late joins.
- [Scenarios](../docs/reference/benchmarks.md) have one-way partitions and private records, and reports say how well matches were protected. A large local run dedicates cores to its generators and executors, unless you pass `--share-cores`.

### Fixed

- The ledger could fork after a refused placement, or after a checkpoint model was replaced within a block.
- An executor that could send but not receive, or that had lost its peers, removed its healthy partner, and protected matches reverted.
- A renewal could wait behind a commit until the lease expired. A second stall of a connection could revoke a match whose writer could reach it.
- A match that had finished on an unreachable executor stayed locked for as long as its final checkpoint was delayed. It is now revoked like any other, and its `finish` is rolled back if that checkpoint misses the deadline.
- A slow link to a standby detached it, and a group could stay without one. A primary that only its clients have lost now fails over.
- A restore could revive a withdrawn key. A rollback, a conflict or a failed operation could show a token's holder the records that `readable` hides.
- A `delegate` whose executor died before the handle opened left its fees unrefunded. A closing handle's rollback could lack added keys.
- A program could exceed its fuel while a deep recursion returned.
- Deploying a program, or the payments of ending matches, could delay blocks by seconds.
- A full quota, a full executor or a host that cannot load a program ended matches for good. Another owner's idle matches could cause `quota_exceeded`, and a prefix counted deleted records.
- A valid module, or training a model on sparse records, could exhaust an executor's memory. A miscompiled loop could crash a node or a client.
- On a full core, ticks were skipped to write earlier ones to subscribers. They now run on time, and arrive later. A failover compiled programs again, and a slow timer lost its schedule.
- A read replica could stay behind after a pause of the leader. A drain never ended after a failover during `add-keys`.
- The C library raises no SIGPIPE, takes no signal and accepts a null client. A panic in any SDK fails its client, not its process.
- A player in a hidden tab keeps its match alive. Rejected transactions are freed, `bufferBytes` may be `Infinity`, and PEM files may have byte order marks.
- A `read` or `add_keys` that was pending at a revert waited for its whole timeout if the handle did not resume automatically.
- On Node 20, `new Client` without `createSocket` fails at once, and no longer with the timeout of its first request.

## `a5ade5c`

### Upgrade from `a4b9bbc`

Data directories, backups, keys, profiles and configuration open, and are migrated on load. The two releases refuse each other's connections,
so there is no rolling upgrade, and no way back.

1. Take a backup with the old binary.
2. With the new one, run `leasehold init`. It reissues the certificates, and adds a user per node, `lease_file` and `started/`.
3. Run `manage stop`, `manage install` and `manage wait` on all nodes. [Nothing is rolled back](../docs/guides/operations.md#upgrade-a-stopped-cluster).
4. Start the applications on the new SDK, and issue new tokens. Replace copies of `ca.pem` that browsers trust.
5. Check `leasehold quota`.

### Incompatible changes

| Change | What to do |
|---|---|
| A token allows only what it lists. Issuing one with no scope, with `keys` or `operations` alone, or with `transfer` in `operations` fails. | Pass `keys` with `operations`, or [`rules`](../docs/reference/delegations.md). |
| A token may grow its records to 16 KiB, and send 250 transactions and 256 KiB a second. | Raise `max_bytes`, `transactions_per_s` or `bytes_per_s`. |
| A transfer between overlapping integers of one record fails. | Use separate fields. |
| A delegation's duration is at most 7 days. | Call `extend` periodically. |
| Withdrawing a prefix, or a principal's last key, revokes the affected delegations. | To narrow a prefix, grant before you withdraw. |
| The state has [limits](../docs/reference/quotas.md): 16 GiB per chain and 8 GiB per principal. Beyond one, growth is refused, and from an eighth above it also a resume. | Raise the quota, or delete records. |
| An executor holds at most 1 GiB of record values. | Raise `capacity_bytes`. |
| A name whose `delegate` wrote records, such as a fee, is never free again. | Use a new name per match. `retire_names` frees their quota. |
| Outcome cursor 0 means the chain's start, and can get `gap`. | Omit the cursor to start at the oldest retained outcome. |
| Another chain gives `chain_mismatch`. A cursor or watch height beyond the end gives `height_not_reached`. | Handle these where you handled `unauthorized` or `invalid`. |
| Three or more voters with empty disks do not start the chain again. | Restore a backup. Other deployment tools must keep `started/`. |
| `restore` applies the deployment's current permissions, not the backup's. | Run the `principal` commands that it prints. |
| Certificates name a role and an index. | Add the [DNS name](../docs/reference/security.md) to certificates of your own authority. |
| `/v1/blocks` has `commit_lag_ms` in place of `checkpoint_gap`, which was not a lag. The metric `checkpoint_gap_seconds` is gone. | Use the new field, and `worst_commit_lag_seconds`. |
| Over WebSocket, the messages of ledger nodes and executors are pieces of one length-prefixed stream. | Use an SDK, or reassemble them. |
| Rust: `Height` and `Sequence` are types of their own. They still print, compare with `u64`, and add a distance. | Write `Height(5)` and `height.0`. |
| Rust: tokens are text, as in TypeScript. | Drop your own encoding of the bytes. |
| Rust: `attach_by_number` follows successors, and `Event`, `Error` and some structs have new members. | Use `attach_exactly` for the old behavior. Add the match arms. |
| Rust: `Update::operations` is a write set, and `leasehold_client::core` is the crate `leasehold-client-core`. | Use `State::apply_update`. |
| TypeScript: the SDK contains a WebAssembly module, and is about 200 kB compressed. | Add `'wasm-unsafe-eval'` to a page's content security policy. |
| TypeScript: `join` and a token holder's transactions wait while the delegation is resumable, and `revoke()` has a timeout. | Listen for `ended` or `connection` events in place of `EndedError`. |
| TypeScript: a key file that others can read is refused. An observer's `apply` is `unauthorized`. A malformed version fails at submission. | Run `chmod 600`. |
| TypeScript: `CheckpointExpiredError` has `delegationNumber` and `sequence` in place of `delegation`. | Read those. |

### Added

- [Standbys](../docs/reference/standby.md): a second executor takes over without a rollback. `reassign` starts a successor in the block of the revert.
  A restarted executor has its dead predecessor's lease expired at once.
- [Keys that enter and leave](../docs/reference/keys.md) a live delegation, and owned prefixes.
- [Payments](../docs/reference/payments.md): fees from unlocked records, credits to outside records, and declared refunds.
- [Checkpoint models](../docs/internals/models.md), which executors learn from live traffic. They need no configuration.
- [Programs](../docs/guides/programs.md): the game's rules run on the executor, as WebAssembly (`leasehold program`, `leasehold call`).
- SDKs for [C](../docs/reference/c-sdk.md) and [C#](../docs/reference/csharp-sdk.md). Connection state events, and updates that name their keys and writer.
- A new [dashboard](../docs/reference/dashboard.md), `GET /v1/voters`, and an [arena](../examples/arena/README.md) for several players.
- A token can limit what its holder reads. An administrator can revoke any delegation. Executors have a capacity in bytes, and their names belong to a principal.
- `--integer`, `leasehold token`, `leasehold quota`, `manage stop` and `manage kill`. Client ports can serve your own certificates.
- Scenarios have `standby`, `reassign`, `trace`, `transfers_per_tick`, program clients and the fault `isolate`.

### Fixed

- A [slow or congested link](../docs/reference/connections.md), or one client's broken path, no longer rolls a match back. Players hold no ledger connection.
- A drain or a burst of delegations no longer costs a healthy executor its lease. Large checkpoints no longer starve small ones.
- A client that cannot reach the leader submits through another node.
- An executor's host can no longer use an owner's credential on other executors.
- A closed or full log pipe no longer stops a node, and watches no longer delay reads.
- A restored chain no longer reuses heights, cursors or delegation numbers. `gap` is exact for each owner.
- Ended delegations no longer copy their unchanged values. `list` streams. `init` no longer replaces a missing key or genesis file.
- The dashboard's commit lag and `status`'s lease margins are true. An `EventSource` survives a recovering node.
