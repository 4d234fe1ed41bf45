# Bug 277: a forwarding follower's slow link to the leader reverts healthy matches

- **Found by** the independent review of the fix of bug 226. It is older than that fix. **Open.**
- **Symptom.** Three executors commit 30 matches of 60 kB through a follower, whose link to the leader slows to 1 Mbit/s. After about 13 s they revoke all of them, and the matches revert although blocks keep committing (6 of 6 runs). On the same link without the follower, none reverts.
- **Cause.** When the link slows, each executor has a window of data in flight that was sized for the fast link. An executor gets past such a backlog by replacing its connection. That did not reach the second hop: the follower kept the abandoned parts in its stream, its send queue and its socket, which alone held 0.6 to 1.1 MB. Every new part waited behind them and timed out, until `UploadMonitor` revoked the delegation and its final checkpoint missed the deadline.
- **Attempts, all undone.** The follower dropped a connection's abandoned parts after 0.8 s, and reset its own connection to the leader (`6d3561ad`). On a distant link that reset made other executors give up, and looped.

  | Resets | This case | 20 executors, 300 ms, 2 Mbit/s (`loads/distant-follower.mjs`) |
  |---|---|---|
  | None, as now | 6 of 6 runs revert | 0 of 6 revert |
  | Unlimited | 0 of 6 | 3 of 6, once with no commit for 33 s |
  | At most one in 10 s | 4 of 4 | 0 of 6 |
  | After four times the last reset's interruption | 3 of 6 | 0 of 8 |

- **Not chosen.** A window on the follower's unacknowledged bytes. One small enough for a slow link would limit a fast and long one, and a single part can have 2 MB.
- **Left to try.** A window that follows the measured rate, so that abandoned parts can be dropped without a reset.
- **Test.** The case `leases/slow-link-between-voters-reverts`, an expected failure. It passes if the slow link causes an election.
