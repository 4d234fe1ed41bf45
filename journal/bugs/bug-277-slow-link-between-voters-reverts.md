# Bug 277: a forwarding follower's slow link to the leader reverts healthy matches

- **Found by** the independent review of the fix of bug 226. It is older than that fix.
- **Symptom.** Three executors commit 30 matches of 60 kB through a follower, whose link to the leader slows to 1 Mbit/s. After about 13 s they revoke all of them, and the matches revert although blocks keep committing (6 of 6 runs). On the same link without the follower, none reverts.
- **Cause.** When the link slows, each executor has a window of data in flight that was sized for the fast link. An executor gets past such a backlog by replacing its connection. That did not reach the second hop: the follower kept the abandoned parts in its stream, its send queue and its socket, which alone held 0.6 to 1.1 MB. Every new part waited behind them and timed out, until `UploadMonitor` revoked the delegation and its final checkpoint missed the deadline.
- **Attempts, all undone.** The follower dropped a connection's abandoned parts after 0.8 s, and reset its own connection to the leader (`6d3561ad`). On a distant link that reset made other executors give up, and looped.

  | Resets | This case | 20 executors, 300 ms, 2 Mbit/s (`loads/distant-follower.mjs`) |
  |---|---|---|
  | None | 6 of 6 runs revert | 0 of 6 revert |
  | Unlimited | 0 of 6 | 3 of 6, once with no commit for 33 s |
  | At most one in 10 s | 4 of 4 | 0 of 6 |
  | After four times the last reset's interruption | 3 of 6 | 0 of 8 |

- **Fix.** The executor revokes only after 150 stalled blocks, and the follower's [window](../resumable-uploads.md) follows the round trip, so abandoned parts are dropped without a reset.
- **Tests.** `commits_through_a_follower_whose_link_to_the_leader_slows`, `sends_only_one_window_of_an_upload_whose_executor_leaves`, and the case `leases/slow-link-between-voters-reverts`.
