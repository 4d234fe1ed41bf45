# Recovery after a revert

A revert unlocked the records and discarded the applied state. Only the first has a deadline (P4), yet every timeout destroyed data.
Now the last primary may commit its log afterwards, unless anything has used the records meanwhile. [The rules](../docs/reference/delegations.md#recovery) are in the docs.

| Decision | Reason |
|---|---|
| The commit has a new number | The old one must stay stale. Each lease gets its own, so a delayed commit of an earlier lease fails. |
| One final checkpoint starts and ends the successor | It equals a resume, a replay and a hand-back, so fees, credits, joins and releases need no rule of their own. No client can open that number. |
| A recoverable delegation is resumable | Every path that abandons or resumes one thereby closes its recovery. |
| The successor inherits the slots' counts and epochs | A handle classifies its transactions as after any final checkpoint, for any number of writers. |
| The holder is a process, named by its first lease | A process can lose several leases, and one that it never learned of. A restarted one has no state. |
| An offer names the group's term | A deposed primary, or a detached replica, lacks transactions that clients saw. |
| A block makes at most 8,192 offers | It bounds the block's time. The uploads use write credits, as other final checkpoints do. |
| A block hides a transaction that names an unknown number | A checkpoint whose recovery has closed could have private values. |

| Rejected | Reason |
|---|---|
| A nonzero `recovery_timeout` for all | It delays the rollback and `auto_resume` after each crash by that time. |
| Locking the records again before the upload | A slow link would hold them beyond P4. |
| `replay` for many writers and programs | Only the executor has the order, the seeds and the ticks. |
| A timer in the client | A handle that reported `rolled_back` could be contradicted by a later commit. |

**Cost.** A write during the recovery still abandons the match. A match whose two executors died reports its rollback 8 s later.

## What it replaced

Four mechanisms served checkpoints that race a revoke's deadline, and we expected recovery to replace them all. Each was turned off in a temporary build.
Without all four, `scripts/check-congestion` reverted nothing at queues of 300 and 10 ms, nor at 10 ms without standbys, in one run each. `revokes/auto-revoke-under-lossy-congestion` reverted nothing in 13 runs
without one or more of them, down to 600 kbit/s. So only the engine's tests, whose links are slower, tell them apart.

| Mechanism | Without it | Decision |
|---|---|---|
| Copies to new standbys wait for such checkpoints | No test or case changes. | Deleted |
| `list_slow_revoked` | | Replaced in [bug 321](bugs/bug-321-revoke-reverts-protected-match.md) |
| `UploadPriority::Deadline` | Behind 18 s of other checkpoints, an owner's revoke reverts 12 of 12 matches instead of none. No recovery follows that revoke. | Kept |
| `withdraw_mixed` | The same | Kept |
| `Urgency::Silent` | A match of 160 KiB on a full link of 27 kB/s reverts instead of returning. Its recovery takes 37 blocks, in which any write abandons it. | Kept. Commit `b9a123e8` removes it, and the next restores it. |
