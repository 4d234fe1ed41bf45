# Bug 61: slow disks keep a dead executor's records locked for over 15 s

- **Found by** a review of the documents, which listed it as an assumption.
- **Symptom.** With syncs of 1.1 s on every voter, a killed executor's records stayed locked for 16.5 s.
- **Cause.** A lease expired by height alone, so its 15 blocks took as long as the blocks did.
- **Fix.** The leader also expires a lease whose renewal has been due for one TTL of time (6 s), which block version 5 accepts
  before the expiry height. A renewal is due 3 blocks after the last one's reference height. Each gap between two blocks counts for at most 1.5 s.
- **Second fix.** That took about 8 blocks, so it held only up to blocks of 1.8 s, and not across an election. An executor reports its demand after every block, so the leader now also expires a lease
  from which no report, commit or upload has arrived for one TTL since a report was due. A new leader applies that during its grace too. The state accepts an expiry 3 blocks after the last renewal.
  For this rule a gap counts up to 3 s, if the previous one was as long and neither exceeded 4 s. So a single outage still counts as 1.5 s.

## Why a record still has one writer

Let `R` be the lease's `renewal_height`: that of its last commit, or of its registration.

1. An executor applies only before its self-fence. Only an included commit or the registration moves the fence, to its send time plus 390 ms for
   each block from the including one to the expiry height. That is at most `lease_ttl_blocks` blocks.
2. Each such transaction is in a block up to `R`, and so was sent before the leader had published `R`.
3. The leader counts from a moment at which it had published `R` or a later block, on its own monotonic clock, and never counts more than has elapsed.
   It waits for `lease_ttl_blocks` times 400 ms. With a drift of 1% on each clock, every fence of step 1 has then passed.
4. The leader reads `R` from the open block's state just before it applies the expiry, and the state refuses an expiry within 3 blocks of a renewal.
   Both rules count from the publication of `R` or later. So no commit comes between the measurement and the expiry, and none is accepted afterwards.

The argument uses no other node's clock, and no earlier leader's. Revoke deadlines stay in blocks: an executor that has missed a revoke can still move its fence.

## Why a healthy executor keeps its lease

At the normal rate an executor has 12 blocks, or 4.8 s, for a due renewal, and the height always comes first. The timed rule leaves it at least 6 s and
4 blocks. An outage counts as 1.5 s, and each leader starts from zero, so an outage expires nothing. A queued commit of the lease goes before its expiry.

The second rule leaves it 6 s and at least 2 blocks for any message, which is no less time than it has at the normal rate. That is its cost: with slow blocks, an executor
that is cut off for 6 s and one block now loses its lease, as it does with normal ones.

## What remains

- The records are free after at most 4 slow blocks, so the bound holds up to a block time of about 3.6 s. Fewer blocks would revert a healthy executor for one lost report.
  Above 7.5 s no rule can hold it: the expiry waits for one block, and takes another.
- A new leader counts from zero, because it cannot know when its predecessor last heard of the executor. An election takes three syncs, so with one the bound holds up to blocks of about 1 s.
- The deadlines of revokes and of reassignments are in blocks.

## Tests

`expires_a_silent_lease_by_time_while_blocks_are_slow` and its neighbours in `ledger-core/tests/node/leases.rs`, and the case `leases/slow-disks-delay-revert`.
The simulator checks P2 and P5 under slow disks, and counts these expiries as `lease.expired_by_time`: 2,000 seeds passed, with 64 of them.
`expires_a_lease_within_15_s_of_its_last_report_while_blocks_are_very_slow`, its neighbours and the case `leases/very-slow-disks-delay-revert` test the second rule.
The case `leases/blocks-above-4-s-delay-revert` is an expected failure.
So is `leases/uneven-blocks-delay-revert`, from the review of the second rule: a gap counts beyond 1.5 s only if the one before was as long, so blocks of 3.2 s and 0.2 s in turn give 16.5 s.
That review also found that the rule counted repeated outages as slow blocks (`leases/few-ledger-outages-expire-leases`). The fix of bug 205 applies to both rules.

## The final fix

The [connected clock](../connected-clock.md) replaced the leader's own measurement of silence, and fixed what remained for a silent executor under one leader. Its tests are `expires_a_silent_lease_within_15_s_with_blocks_of_up_to_4500_ms` and its neighbours in `ledger-core/tests/node/liveness.rs`, and `sim/tests/expiries.rs`. Blocks above 4.5 s are now an assumption.

## Revokes

An owner's revoke counted 15 blocks: 27.7 s with syncs of 1.5 s. Clients that had lost an executor needed about 4 blocks to see a renewal, 2 for the report, 2 for the revoke and 1 for the final checkpoint.

| Step | Now |
|---|---|
| A revoke's deadline | A TTL and one block time after its arrival at the leader (`builder/revoke_timer.rs`), once the executor's demand shows that it has processed the revoke. Otherwise the elapsed height decides, as for an automatic one. |
| The client's evidence | If a query waits 0.8 s for a block, it polls with linearizable reads. If those show slow blocks, it reports without having seen a renewal. |
| The report | An owner then uses the players' query, which costs no write, also if the executor is dead. The leader passes it on at once, and not with the next demand. |
| The final checkpoint | After a block above 3 s, the executor schedules it with the revoke, so that one block has both. If it arrives first, the match moves. |
| The wait for a move | 1.6 s and 2 blocks, instead of 4 blocks |

| Option for the deadline | Result |
|---|---|
| The elapsed height alone | It counts from the revoke's publication, which adds two blocks. The bound from the call would hold only up to blocks of 2.2 s. |
| The last block that can meet 15 s, by the recent block time | Uneven blocks defeat the prediction. |
| The arrival | Chosen. It costs a healthy executor its retries: with blocks above 3.2 s it may have only one block for its final checkpoint. |

An election would use up that time without any block, so a new leader spares final revokes for 3 s.

**Tests.** `ends_a_revoke_within_15_s_of_its_arrival_with_blocks_of_up_to_4500_ms` and its neighbours, `returns_the_matches_of_an_unreachable_executor_in_time_while_blocks_are_slow`,
and the cases `revokes/slow-blocks-delay-owners-revoke` (8.8 s) and `revokes/slow-blocks-delay-automatic-revoke`.

That left an executor that its clients had lost and that could not commit either (19.7 s with syncs of 4 s), and repeated elections.
[One time budget](../revoke-budget.md) replaced these rules, and lists what is still open.

## A revoke's revert is recoverable

- **Cause of the rollbacks.** The deadline of an owner's revoke made the revert final, although a live executor had the state and nobody had used the records.
- **Fix.** From block version 7 (`recovers_revoked_delegations`), only a reclaim or a withdrawn permission does. A revoke closes no recovery, because every SDK repeats it. It makes the recovery return the records. [Bug 574](bug-574-standby-discards-reverted-member.md) adds the standby as a holder.
- **Tests.** `revoke_is_recoverable_and_its_recovery_returns_the_records`, `revoke_leaves_a_recovery_open_and_prevents_its_successor`, `sim/tests/revokes.rs`, and `revokes/slowdown-reverts-protected-match-of-cut-clients`. Where slow blocks end a revoke before its TTL, the simulator and that case require a recovery instead of a hand-back. The checks of recoveries now cover owners' revokes too.
- **Cost.** The records are writable as early as before, but a handle's `revoke` waits for the recovery's decision. That takes `recovery_timeout` if the executor is dead, and a minute if it renews but cannot upload. `close` ends the wait.
- **What remains.** If the final checkpoint misses the deadline and someone then writes, resumes or closes, the match rolls back. The checkpoint would overwrite that write, and P4 forbids a later unlock.
