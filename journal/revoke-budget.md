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

## What remains

- Blocks that become much slower during a revoke defeat the predictions: those of an automatic revoke, and the two extensions. That is still bug 61.
- A restart of all voters loses the time of one sync from their clock. With syncs of up to 1 s and a restart after each block, the simulator reached 15 s in 2 of about 660 runs.
- With a restart after each block, an executor on a 64 kbit/s link may not reconnect within a term. Its automatic revoke took 15.1 s in 2 of 60 simulated runs.
- A new leader knows no arrivals, and counts from the revoke's publication. Revokes in one block share the first one's arrival.
- Near 4.5 s no opening can be postponed, so a promoted standby has only the usual 100 ms for its checkpoint.
