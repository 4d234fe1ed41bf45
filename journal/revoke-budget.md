# One time budget for a revoke

## Problem

A revoke's deadline was a time, but every step before it waited for blocks. A request can just miss a seal, so each step through the ledger takes up to two.
With blocks of `B`, an executor saw an owner's revoke after `2B`, and its standby needed 5 more blocks of evidence and 4 for the takeover.
An independent test found [338](bugs/bug-338-slow-blocks-revert-protected-match.md), [340](bugs/bug-340-restarts-prevent-automatic-revoke.md),
[341](bugs/bug-341-move-delays-automatic-revoke.md) and [342](bugs/bug-342-owners-revoke-exceeds-15-s.md) beside the rest of [61](bugs/bug-61-slow-disks-delay-revert.md).

## Invariant

**Only a revoke's last step waits for a block.** 15 s less two blocks of 4.5 s leave 6 s, so everything that decides the outcome must reach the leader within 6 s.
`protocol/src/revoke_budget.rs` has the times, and compile-time checks of their sums.

| Step | While blocks are slow | Where |
|---|---|---|
| The deadline | The first block that opens a TTL after the revoke's arrival. It needs no answer of the executor, whose self-fence now moves only at the end of a block. | `builder/revoke_timer.rs` |
| The executor learns of a revoke or a report | From the leader, once a block has been unpublished for 400 ms. It ends the match as for a move, so a lost revoke costs nothing. | `builder/hand_backs.rs` |
| The credit | The leader advances up to one block's writes for checkpoints with a deadline. | the same |
| The handover | The leader asks the standby, early enough for the promotion to precede the last block. The primary may be cut off, and its clock counts outages. | the same |
| The takeover | After a slow block or an election, the next one opens up to 600 ms later, within the assumed 4.5 s. If the recent block times allow it, the revert also waits for a promotion's block. | `leader.rs`, `builder/expiries.rs` |
| A new leader's grace | Ends when the revoke's age leaves only one more election and two recent blocks. The voters' `liveness` files keep that age. A gap beyond the assumed 4.5 s restores the whole grace. | `builder/expiries.rs` |
| An automatic revoke | No move precedes it if the successor's revoke would be late. At 15 s of silence less two blocks, the executor stops the match for good and requests its revert, which it then recovers. | `engine/deadlines.rs` |
| A lost request | A new route gets it again, and a voter keeps a report until it knows a leader. | `engine/revokes.rs`, `forwarding.rs` |

At the normal block rate only the last row has an effect, and `engine/hand_backs.rs` still decides the handovers.

## Options

| Option | Result |
|---|---|
| The primary's evidence in seconds instead of blocks | Not built. It learns of the revoke after `2B`, so it would hold only up to blocks of about 2.5 s. |
| The last block that the recent ones predict, for every revoke | Blocks that slow down would break P4 for an executor that has simply failed. Predictions only extend a deadline for a promotion or an election. |
| A handover also while a checkpoint is in flight | A slow standby would then cost the match, instead of a slow primary. Without any, 2 of 6 simulated runs with syncs of 4 s reverted. The postponed opening lets the primary show its link with the real upload. A checkpoint that missed its seal still hid it in 6 of 30 runs, so above 3.6 s the primary times an echo, and one that answers no notice is handed over. |
| The leader times an automatic revoke too | It does not know when the silence began, and a revert in the revoke's own block needs the executor's promise that it has stopped. |
| A deadline of 2 s for every automatic revoke | It would meet P4 for any blocks, but remove the time in which [writers can return](withdrawn-revoke.md). |

The first version scheduled the final checkpoint together with an automatic revoke. An open block takes commits at once and revokes only at its seal, so the match moved, and took 15.5 s.

## Measured

| Case in `tests/cases/revokes` | Before | Now |
|---|---|---|
| `slow-blocks-revert-protected-match` | A rollback | Returned after 6.6 s |
| `slow-blocks-delay-revoke-of-protected-match` | 15.9 s | 12.3 s |
| `slow-blocks-delay-automatic-revoke-of-protected-match` | 17.8 s | 7.5 s |
| `slow-blocks-and-uplink-delay-automatic-revoke` | 16.0 s | 11.8 s |
| `repeated-outages-prevent-automatic-revoke` | Over 15 s | 5.5 s |
| `repeated-outages-delay-owners-revoke` | Over 15 s | 9.9 s |

`crates/sim/tests/revokes.rs` combines these faults, and counts from the call or the cut. The first two blocks after a sudden slowdown of the disks take two syncs each.

## The standby's own time

Bugs [371](bugs/bug-371-standby-gets-no-time.md) and [374](bugs/bug-374-interrupted-upload-prevents-handover.md) had one cause: the primary's deadline was the standby's too.
Whatever used up the first 6 blocks, an overload or an upload that looked promising, left no time for a takeover. At the normal rate, though, the deadline uses only 6 s of P4's 15.

**The primary has the TTL, and the standby the time after it.** A principal's revoke of a delegation with `standby` waits 9 blocks longer.
On the leader's clock that is 4.5 s less two recent blocks, so one election or slow block still fits. An upload counts as evidence only until 5 blocks before the TTL ends.

| Option | Result |
|---|---|
| A recovery after an owner's revoke | It needs no time, but the owner's `revoke` has returned, and the records must not change afterwards. |
| An unconditional handover at a fixed age | Under overload it moves whole groups for nothing, and a faulty standby then costs the match of a healthy primary. |
| The standby sends the final checkpoint without a promotion | Not built. It is the only design that also holds for any sequence of block times. A standby has no base, no credit and no right to commit, and its replica is final only once it stops acknowledging the whole group. |
| The extension for automatic revokes | They have used up to 13 s by their deadline, and their revert is recovered. The first version extended one that an owner then repeated: 13 of 150 seeds of client outages under overload broke P4. |
| The extension alone | 38 of 144 links that interrupt an upload still lost the match. |

The cost: if two blocks take seconds just in that extension, the revoke takes over 15 s (17.2 s with blocks of 4 s), where it would have rolled the match back.

The same work found four more steps that waited for a block, or assumed that one had passed:

| Step | Failure | Now |
|---|---|---|
| A report that the leader passes on | A slow uplink made the executor replace its connection, which lost the report until its block: 17.7 s in `replaced-connection-loses-report`. | The next connection gets it again. |
| An advanced credit | It reserved no room. With 6 writes per block, a final checkpoint waited in the queue until its revert. | After a slow block, those go first, also ahead of a promotion. |
| A reservation for `reassign` | It counted 10 blocks: 17.3 s with blocks of 1 s. | It also ends by the recent block times. |
| The delay before a detachment | An outage used it up and lost the standby's request, so the faulty primary could win the group. | It starts at the ledger's answer. A primary that hands over waits two blocks, and the leader tells it of its own requests. |

## What remains

All of this is bug 61, and the [known issues](../README.md#known-issues) name the tests.

- Blocks that become much slower defeat the predictions: those of an automatic revoke, of a reservation, and of the three extensions.
  For an automatic revoke no rule can avoid that. A block that opens after 6 s of silence may be the last one that is published within 15 s, so it would have to revert.
  But writers that [return](withdrawn-revoke.md) after an outage of 6 s must keep their matches.
- For the same reason, an executor that sees slow blocks reverts early. It counts a ledger outage as one of them.
- Near 4.5 s no opening can be postponed, and a periodic checkpoint that has missed its seal delays the final one by two blocks. A primary that was killed in that time cost the match in 3 of 20 simulated runs
  with syncs of 4.4 s, and in none of 70 with 2.2 to 3.8 s.
- With syncs of 4 s and a primary that is cut from the ledger, 1 of 48 seeds reverts on `64237026`, and none on `87d9b86c`: the promotion and the revoke share a block, and the next has no final checkpoint.
  Why the promoted executor sends none is not traced, nor whether this is new.
- If all voters restart after each block, each leader seals one block and asks the standby late, and their clock loses the time of one sync. With syncs of 450 ms and a slow primary, 3 of 16 runs took up to 18.1 s.
  With prompt disks, an executor on a 64 kbit/s link may not reconnect within a term: its automatic revoke took up to 15.4 s in 2 of 24 runs.
- A promoted or moved delegation counts its writers' silence from its start.
- A new leader knows no arrivals, and counts from the revoke's publication. Revokes in one block share the first one's arrival.
