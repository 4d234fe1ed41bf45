# The fault suite on real processes

`scenarios/faults/` covers every action and target, so that each promise is tested under load. All runs below were on one 32-core
virtual machine that other work shared, once each unless stated. None had a violation or a healthy revert.

## 5,000 matches of all three client shapes, on a saturated ledger

| Scenario | Result |
|---|---|
| `executors` | 11 faults. Writable within 6.8 s, resumed within 7.3 s. |
| `leader`, `followers`, `all-voters` | 7, 7 and 5 faults, without any revert. |
| `outage` | 30 s without a ledger: no revert, no rolled-back tick, `tick_fraction` 0.975. |
| `random` | Stopped at 877 s, by which no violation had been counted. It has no report and no final comparison. |

The first limit on `tick_fraction` in `outage` was 0.99, which no system can meet: 15 matches a second arrive during the outage, and
the ticks that they miss are 2% of all. A run with a 15 s outage showed this (0.985), and the limit is now 0.97.

## Independent review of two changed tests

Both verdicts come from reading the code, without a run.

- **`outage` (6e8a152): the test was wrong, and the new limit is slightly looser.** 5,000 / 330 s = 15.2 arrivals a second wait 15 s on
  average and miss 68,000 of 3,750,000 ticks, so the maximum `tick_fraction` is 0.982. The limit 0.97 leaves a margin of 0.012 where
  0.99 intended 0.010; 0.972 would be equal, and the measured 0.975 meets both. The limit is now 0.972. It has not been run on free cores since: on contended ones the generator fell 6 to 8 s
  behind, and both the old and the new build missed both limits (0.938 and 0.960). The 15 s run is no proof, because its arrivals explain
  only 0.005 of a 75 s window. `max_reverts` and `max_reverted_ticks` were already 0, and the outage exclusion applies to neither.
- **`wiped_member_of_a_quorum_elects_no_leader_that_lacks_its_entry` (69ef197): the test was wrong, and is as strict on safety.** It
  expected a commit within 10 ms, but the leader holds one for `MAX_COMMIT_DELAY` (80 ms) when an up-to-date follower is partitioned.
  The partition lasts through the added second, so exactly three voters store the entry before the wipe, and no assertion changed.
  The test now bounds the commit's latency only by 1 s, which is not its subject.

## 40,000 matches

Seconds until the records were writable, and in parentheses until the last match had resumed. Replay was on, and no tick was lost.

| Case | `recovery-hot` | `recovery-rewrite` | `recovery-strict` |
|---|---|---|---|
| The leader dies just before the lease would expire | 8.6 (8.8) | 8.5 (8.5) | 8.4 (14.0) |
| An executor is cut off from its clients only | 4.4 (4.6) | 7.5 (7.6) | 9.8 (15.0) |
| The busiest executor dies 9 s after another | 5.8 (6.1) | 5.8 (6.1) | 6.0 (12.4; 21.0 for the first one's matches) |
| Half of the executors die | 5.9 (6.9) | 5.7 (6.2) | 6.0 (19.2) |

The strict budget charges a write for every resumed delegation, so 15,000 resumes cannot take less than 7.5 s.

`rolling-restart` rolled nothing back, and its longest pause was 0.59 s. `election` reverted nothing, with a `tick_fraction` of 0.9996.

## `storm`

| Generator threads | Writable | Resumed | Direct write p99 | Ack p99 | Scheduling delay p99 | Verdict |
|---|---|---|---|---|---|---|
| 7 | 6.28 s | 6.19 s | 0.68 s | 12.3 ms | 3.9 ms | invalid |
| 7 | 6.28 s | 6.03 s | 0.65 s | 10.7 ms | 3.5 ms | invalid |
| 10 | 6.12 s | 6.13 s | 0.66 s | 3.2 ms | 1.1 ms | passed |
| 10 | 6.25 s | 6.03 s | 0.69 s | 2.1 ms | 0.8 ms | passed |
| 10 | 6.26 s | 6.22 s | 0.70 s | 4.9 ms | 1.8 ms | passed |

With 7 threads a generator was 80 to 90% busy and still took page faults for replay buffers, so a replaying match now counts as more
work and memory. The machine also became quieter between the two groups, so the gain of that change alone is not known.

## `fleet`

| Run | Commit lag p99 | Writable | Resumed | Commit overhead | Verdict |
|---|---|---|---|---|---|
| At load 175, before a fix to the measurement of `resume_s` | 5.62 s | 6.31 s | 15.6 s | 7.0% | failed |
| At load 73 | 3.68 s | 6.00 s | 6.56 s | 6.4% | passed |
| At load 84 | 3.68 s | 5.95 s | 6.39 s | 6.4% | passed |

The scenario has no limit on acks, and they are slow: 63 ms at the median and 142 ms at p99, with 465,000 context switches a second.
Reads, which touch no executor, are as slow. So the delay is probably in the generator threads, each of which serves 1,000 connections
and competes with 1,000 processes for a core. That was not confirmed.

## 30 minutes of random faults

Four complete runs of `faults/random.toml`, each on its own 8-core machine, had no violation and no healthy revert.

| Code | Seeds | Reverts after faults | Worst time until writable |
|---|---|---|---|
| `8074cb2` | 1, 2 | 114,132 and 106,288 | 11.3 s and 19.7 s |
| `50d1c4e` | 1, 3 | 109,779 and 105,637, in 175 and 167 faults | 12.8 s and 16.8 s |

`writable_s` is wall time, and faults on the ledger overlap those on executors. The checker's P4 rule leaves out the time without three
voters, and found no late revert. Three small fixes followed these runs: `448e9ad`, `2f7029e` and `c6e5739`.

On `89e2020`, seed 1 passed again: 175 faults, 105,268 reverts after faults, and 13.3 s until writable at worst. The twelve other files of
`scenarios/faults/` passed once each on that code.

On `c84b94f`, seeds 1 and 4 passed, each on its own 8-core machine: 175 and 171 faults, 111,111 and 104,286 reverts after faults, and
11.7 s and 7.6 s until writable at worst. Neither had a violation or a healthy revert, in 5.4 million verified reads each.

## Review of the test changes since `7770fcd`

A model that wrote none of these changes compared each changed test with its earlier form. Added tests and renames are not listed.

| Test | Change | Verdict |
|---|---|---|
| `system/disks.rs` | A node with a damaged file must recover. It could also exit before. | Stricter |
| `system/disks.rs`, again | A flipped bit in the middle of the log must lead to the quarantine, where a cut tail sufficed. It first waits 5 blocks, so that a synced record follows. | Stricter |
| `checker/src/checker.rs` | A mismatch that is 120 s old is judged at the end: a violation if it is still wrong, and otherwise an invalid run. A history that failed cannot pass. | As strict |
| `tests/independent`, `forwarding` | Work that committed in the first 2 s of a cut no longer counts as waiting. Earlier work now does, and a successor's commit is no proof. | As strict |
| `tests/independent`, `damaged files` | Damage to synced data must give `damaged`. | Stricter |
| `sim/src/checker/leases.rs` | After a drain's exit during an outage, only that lease may revert, and only delegations without `applied`. Any of the executor's could before. | Stricter |
| `sim/src/run.rs` | Time with a degraded ledger counts toward P4. The stall check is unchanged. | Stricter |
| `sim/src/ledger_node.rs` | A view at the default position is not checked while its node is recovering, which a released state needs. | As strict for every view that serves a client |
| `sim/src/faults` | Split into two files. Adds a cut from the leader, which excuses no revert. A third of the lost disks are marked as damaged. | Stricter |
| `faults/outage.toml` | `min_tick_fraction` from 0.97 to 0.972 | Stricter |
| `consensus/tests/scripted` | The campaign test keeps its case and adds three. | Stricter |
| `net/tests/frames.rs` | The budget is charged for received bytes, so two nearly complete frames fill it. The assertions stay. | As strict |
| `state_machine/placement.rs` | Drops the assertion on `free_capacity` with that field. | As strict |
| `tests/operations/systemctl` | Waits a fixed 120 s, which the unit file used to give. | As strict |
| `cli/tests/bench.rs` | The merge test keeps its kill, and adds a partition. | Stricter |
| `distributed/fleet.toml` | 50,000 reads/s instead of 10,000, on 500 executors instead of 508. The limits are unchanged. | As strict |
| `clients/typescript/test/faults.test.js` | A guarded transaction must now be replayed. | Right, but **loses coverage**: it was the only TypeScript test of a replay that the successor rejects. The Rust SDK has one. `replay.test.js` has since restored it. |
| `tests/http/schemathesis.toml` | The two read endpoints get ASCII input only. | **Weaker**: other keys are no longer fuzzed there, for server errors either. `key_encoding.rs` has since covered them. |

## Review of the test changes since `a4b9bbc`

These verdicts are model-reviewed: a model that wrote none of the changes compared the tests with their earlier form, without running them.
It read the changes that their authors named, and compared the lists of test names. Added tests and renames are not listed.

| Test | Change | Verdict |
|---|---|---|
| `bench`, `late_revert` | A lock counts beyond the fault's end unless its delegation served again. Only a refusal that names the interrupted delegation counts. | Stricter. A reassigned successor's lock is rightly exempt. A delegation that continues is still clamped. |
| `scenarios/faults` | Three files gain `max_writable_s = 15`. No existing scenario has another change. | Stricter |
| `confines_a_writer_to_its_scope` | Replaced by the tests of rules in `scopes.rs` and `engine/tokens.rs` | Stricter |
| `withdrawn_prefix_can_be_handed_back_but_not_kept` | A withdrawal now revokes. | Follows the new rule |
| `paces_a_backlog...`, `revokes_only_*` | The window widens only after acknowledgements. A report replaces the revoke. | Follow the new rules |
| `sdk/handles.rs` | `attach_exactly` keeps the old assertion, and `attach_by_number` gets one. A move may emit `Connection`. | As strict |
| The two tests of slow subscribers | The channel closes after an exact number of updates. The connection's limit has its own test. | Stricter |
| `stale_messages.rs`, `node/leases.rs`, `serving.rs`, `queries.rs`, `handshake.rs`, `tls.rs` | Expect `Received`, the new errors for a position or a version, and identities. The certificate is still verified at 1970. | As strict |
| `schedule.rs` | The order test uses one size class. | As strict within a class, which is now all that the order covers |
| `economy` | Checks every block and each wallet's exact balance, instead of a count of payments. | Stricter |
| `consensus/tests/scripted` | Expects a commit delay of 160 ms instead of 80 ms. | As strict: it pins the new constant. |
| `operations/compatibility.rs` | Compares five nodes' hashes with each other, and records and outcomes with the release's output. Adds a second release. | **Weaker** in one respect, which the new format forces: replayed state that no command prints is no longer compared with the release's. |
| `first-state-hash` | An inverted bit in the version byte may now be refused instead of recomputed. | **Weaker** for 8 bits, because a later version must not be overwritten. Such a voter needs the file deleted. |
| `sim/src/checker/model.rs`, `check_locks` | Exempts an account that an addition wrote in the same block. | **Weaker**: it does not require that the account was released in that block, and matches keys by suffix. |
| `sim`, a drained standby | Its lease gets the allowance of a suspended one, so a delegation without `applied` may revert on it. | **Weaker** for standbys only, which are new. No applied transaction may be lost. |
| `clients/typescript/test` | Tests that rewrote wire messages were deleted with the TypeScript codec. `client-core` has the forgotten origin, the displaced holder, the expired checkpoint and the paused replay. | Five cases were lost, and are restored. `client-core` has the granted delegation whose open is refused, linear resending and the split batch. The TypeScript tests have the handle that closes after a rejected replay, and `CheckpointExpiredError`. |
| `replay.test.js` | The reset follows the first response instead of the snapshot. | It was weaker, and again resets on the snapshot and asserts that a second one was read. |

## The bound on locked time could not fail

`late_revert` clamped the locked time to the fault's end, because a probe that is refused later may have met a match that continued. So a
kill of 4 s could never show more than 4 s. Now a refusal counts only if it names the interrupted delegation, and the clamp applies only
if that delegation served its match again.

The suite ran again on the servers of `a4b9bbc` with this check, on 8-core machines. `quick`, `executors`, `leader`, `followers`, `all-voters`,
`outage` and `unusual-matches` passed, with at most 5.3 s locked. So did `random` with seeds 2 and 3 (176 and 167 faults, at most 5.6 s locked).

Those two seeds also repeated the slow runs above, at 19.65 and 16.74 s until writable. **Lost quorum does not explain them.** In both, the clients
were cut from one ledger node for 12 s while an executor failed, and their probes stayed unanswered until that cut ended: the SDK submitted only to
the leader, although four followers answered it. The check missed this too, because it needs a refused probe. So every scenario with an executor
fault now also has `max_writable_s = 15`, which both runs would have failed.

With the limit on `lease_ttl_blocks` lifted and a lease of 22 s, `quick` now fails with `late_revert` at 22.2 s.

## After standbys, changing keys and programs

On `2cd484d`, each run on its own 8-core machine. The seven 5,000-match files named above passed once each. `random-standbys` passed with seeds 7 to 10, with
at most 8.4 s until writable.

Seed 11 was **invalid**: the host withheld 28% of the machine's CPU time, and the generator fell 123 s behind. It reported 3 `second_writer` violations
and 2,341 healthy reverts. The ledger's own data refutes the violations: the three successors ran from height 1,007 to 1,083, and the writes are
at 1,143 and 1,144. The starved generator received the writes' receipts before the successors' starts, and `handle_successor` took any later
change for one before the resume. It now compares heights, and a change that lies after the resume must also follow the successor's end. Reverts are attributed by the time at which the generator sees them, and each lease that ended
after the generator fell behind did so during a fault of an executor.

`random` with seeds 2 and 3 ended after about 18 and 15 of its 30 minutes, because five ledger nodes shared one 8 GiB disk, which was an error of the
set-up. So no run of `random` is complete on this code.

## Review of the test changes since `a5ade5c`

These verdicts are model-reviewed: a model that wrote none of the changes read the removed lines of the tests, the simulator, the checker and
the benchmark up to `ec42a12`, and compared the lists of test names. It ran nothing. Added tests and renames are not listed.
It also read each fix. [Open work](open-work.md) has the checks that are still weaker.

| Test or check | Change | Verdict |
|---|---|---|
| `commit_overhead_fraction` | Subtracts the checkpoints in their general encoding, although a commit now has the shorter list form. | **Wrong**: too low by about 4 bytes per checkpoint since `b4e718a`. Fixed in `dde1a90`. |
| The budget audit, and `check_budget` | A bundle is charged for its raw bytes with their length prefixes, for all delegations, and for one item per empty part. | As strict. The audit decodes each part itself. |
| The budget audit, without `raw` | Uses the node's own sizes. | **Weaker**: in any scenario, and without a limit. Such a block used to count as unaudited, and does again since `3ddeef2`. |
| `bench`, reads | A read with a withheld record is counted and not checked. | **Weaker**: it does not require that the record is private. Fixed in `640df24`. |
| `tick_fraction` of `program_players` (`58e1c24`) | A tick counts for its due time, as a client's tick counts for its scheduled time. Every player must still receive it. | Follows the definition, but **weaker**: a growing backlog lowered the figure, and no scenario limits `tick_delivery_p99_ms`, which `640df24` added. |
| `second_writer` | Compares heights instead of arrivals. A change after the resume must also follow the successor's end. | The check was wrong, and is as strict. A test has writes before, at and during the successor. |
| `bench`, joins and failovers | `join_refunded` is an interrupted join. A change of executor sets samples aside, and they count unless a fault explains it. | As strict: `outcome_unknown` failed no run either. |
| `fleet.toml`; `[random_faults]` | Two tighter limits; two more actions, so each seed has a new schedule | Stricter |
| `sim`, P6 after a single fault | A new check, which exempts `fault.connection_delay`. The old check remains, with a narrower excuse. | Stricter. The exemption is justified, since no ping predicts a later delay, but it is a limit of P6 itself. |
| `sim`, reads of a deposed primary | A new check, which allows them until the feed of a standby that an expiry promoted shows that. | Justified: nobody else serves meanwhile, and the check of sequences still applies. |
| `sim`, P4 and the stall check | A voter with an injected divergence does not count among the three. | Justified: it is not recovered, and runs without that fault are unchanged. **Weaker** after two injections before one block, which count twice and diverge once. Fixed in `ec42a12`. |
| `sim`, P2 | Follows each block's transactions, and needs an earlier release. Exempts the target of a late payment if the same match holds it. | Stricter. Conservation checks that target's balance plus its held credit in every block. |
| `sim`, rollbacks and drains | A rollback must equal a checkpoint. A stuck drain is no longer killed, and a drained standby's exemption is narrower. | Stricter |
| `sim`, liveness | 45 s for the recovery, and then the same 90 s for the work, which no client finishes earlier | Stricter in what it requires. The total time is longer. |
| `sim`, stale commits | None is forged while any executor's link is limited. | **Weaker**: only the limited executor needs the exemption. Fixed in `ec42a12`. |
| `check-injected-bugs` | Searches 3,000 seeds instead of 1,000. The control runs the seeds that were used. | As strict on each detection. It demands less sensitivity. |
| `follower_refuses_a_block_that_no_leader_builds` | Such a transaction is now a charged no-op. | Follows the new rule. Followers no longer refuse a block above the budget, but skip the excess. |
| `engine/standby.rs`, two tests | The client pings, or asks the standby. The 350 ms stay. | Follow the new rule, by which an executor without client contact waits longer. |
| `engine/leases.rs`, the idle lease | A checkpoint now needs a credit. | Follows the new rule, and adds a bound on the renewals. |
| `replaces_the_load_of_a_delegation_that_returns` | Deleted. Two tests in `engine/life_cycle.rs` require that such a drain ends. | As strict |
| `scopes.rs`, `models.rs`, `sdk/programs.rs`, `keys.rs`, the tests of failed programs | Expect the new rules, with the same or more assertions. | As strict |
| `groups.rs`, `migration.rs`, `compatibility.rs`, `replay.test.js`, `dashboard.test.js` | Keep their cases, and add larger or further ones. | Stricter |
| `tests/independent`, joins | An overtaken join must be refunded. After `outcome_unknown`, either balance is accepted. | Follows the new rule. The amounts must still add up. |
| `tests/independent`, P6 and the budget | Any revert that the owner did not ask for counts, and the parts of a bundle are checked. | Stricter |
| `examples/arena` | Rewritten for a lobby that charges nothing. The test of a cancelled match's refund is gone with that fee. | Follows the new rules, and keeps the failover, the rollback and the single payment. |

## The known faults of `a5ade5c`, and their tests

Each test failed in the way that its row names, in one run unless stated.

- *Copied*: the test was added to `a5ade5c`. *Adapted* means that it lost the lines that use a later interface or message.
- A patch: the test ran on `be94ead` with that file of `crates/sim/injected-bugs`. Up to ten patches were applied together, and those of A1 and A3 also alone.

| Row | Test | Evidence |
|---|---|---|
| A1 | `determinism::refusals_and_batching_change_no_result` | `ended-lease-in-affinity-order` |
| A2 | `agreement::divergent_leader_releases_no_result_and_its_followers_continue` | `publication-without-agreement` |
| A3 | As A1 | `checkpoint-prepared-with-replaced-model` |
| A4 | `every_replica_serves_default_reads_after_a_quorum_was_paused` | Copied: **failed in only 1 of 5 runs**. The simulator detects `abandoned-connection-replaces-route` ([earlier run](simulator.md)). |
| A5 | `seals_blocks_while_it_refuses_modules_that_are_slow_to_validate` | Adapted: no block in 45 s |
| A6 | `credits_under_a_prefix_are_applied_over_several_blocks_*` | Adapted: 40,000 records changed in one block |
| A7 | `restores_nothing_that_the_backup_has_withdrawn` | Adapted: the withdrawn right wrote |
| A8 | `prefix_counts_only_live_records` | Copied |
| A9 | `protocol/tests/guard_pages.rs`, in a release build | Copied: SIGSEGV |
| B1 | `keeps_the_group_from_an_executor_that_sends_but_does_not_receive` | `standby-request-without-ping` |
| B2 | `keeps_the_group_from_an_executor_that_has_lost_all_its_peers` | `standby-isolated-does-not-yield` |
| B3 | `renews_through_another_voter_while_bulk_data_blocks_the_link_to_the_leader` | `renewal-without-bypass`. The seed itself now draws another run. |
| B4 | `keeps_a_match_growing_after_a_failover_beyond_the_capacity` | `full-executor-ends-match` |
| B5 | `serves_200_programs_after_a_failover_without_compiling_one` | Copied |
| B6 | `runs_programs_in_a_limited_address_space` | Copied: the match ended |
| B7 | `keeps_the_schedule_on_a_standby_that_was_attached_between_two_ticks` | Copied: a period of 9.6 s instead of 15 s |
| B8 | `drains_after_a_failover_during_the_load_of_an_addition` | `load-outlives-delegation` |
| B9 | `fails_over_from_a_primary_that_is_cut_off_from_its_clients` | Copied: the matches moved. See below. |
| C1 | `continues_a_match_once_its_owner_is_below_the_quota_again` | `full-quota-ends-match` |
| C2 | `idle_matches_and_leases_leave_any_match_its_whole_size_limit` | Adapted: an allowance of 107,897 bytes |
| C3 | `join_that_the_end_precedes_is_refunded`, `declined_join_is_refunded_once_*` | `missed-join-keeps-fee`, `declined-join-keeps-fee` |
| C4 | `late_fee_is_held_until_a_checkpoint_includes_it_*` | Adapted: the join was refused |
| C5 | `repeated_purchase_is_charged_once` | `repeated-join-charged-twice` |
| C6 | `delegate_whose_executor_dies_before_the_open_resumes_or_refunds` | Copied |
| C7 | `repeated_name_with_any_other_term_is_a_conflict` | Copied |
| C8 | `random_numbers_follow_from_the_ledger_only_with_a_public_seed` | Adapted: two clusters drew the same seed |
| C9 | `shows_the_error_of_ticks_in_the_delegation_until_one_is_applied` | The report of a failed tick in `timers.rs` was disabled. |
| C10 | `tokens.test.js`: "no error, rollback or conflict shows …" | Copied. Without its first assertion, it failed on the rollback too. |
| D1 | `fails_only_the_program_whose_compilation_needs_gigabytes` | Adapted: no limit ended the match in 45 s |
| D2 | `cancels_the_compilations_of_a_match_that_has_ended` | Adapted: both executors kept the program |
| D3 | `charges_fuel_for_the_values_that_a_branch_or_a_call_moves` | Copied: 2,215 units, not 50,000 |
| D4 | `model/tests/training_memory.rs` | Copied: 652 MB for 3 MB of samples |
| E1 | `net/tests/signals.rs` | Copied: SIGPIPE |
| E2 | `clients/c/tests/host.c`, `free` | Copied: no return in 10 s. C# was not run. |
| E3 | `host.test.js`: both tests of timers | Copied: revoked, and no stall in 10 s |
| E4 | `frees_rejected_transactions`; `host.c`, `null` | Copied: a log of 2 MiB; SIGSEGV |
| E5 | `names_the_cause_the_location_and_the_remedy_of_a_trap` | Copied: it stops at the fuel's message. Those of an allocation and of a debug build were not seen to fail. |
| E6 | `keeps_a_period_with_a_fraction_of_a_millisecond`; `loads_pem_files_with_byte_order_marks` | Copied: 625 ticks; no certificate |
| E7 | "allows `add` at every offset …"; "accepts limits that are infinite …" | Copied |

**B9** cuts the primary off from all clients, and `hands_a_group_to_its_standby_when_no_writer_reaches_the_primary` bounds that decision by 750 ms of simulated time. If only one match's writers are cut off,
it still waits 4.6 s for a move. Only a whole group can change its primary in less, and reports need no token. One player with a bad connection would then make thousands of others reconnect, and
pause those that cannot reach the standby. So that was not built.
