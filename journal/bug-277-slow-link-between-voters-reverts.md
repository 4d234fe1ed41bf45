# Bug 277: a forwarding follower's slow link to the leader reverts healthy matches

- **Found by** the independent review of the fix of bug 226. It is older than that fix.
- **Symptom.** Three executors commit 30 matches of 60 kB through a follower, whose link to the leader slows to 1 Mbit/s. After about 13 s they revoke all of them, and the matches revert although blocks keep committing (6 of 6 runs). On the same link without the follower, none reverts.
- **Cause.** When the link slows, each executor has a window of data in flight that was sized for the fast link. An executor gets past such a backlog by replacing its connection. That did not reach the second hop: the follower kept the abandoned parts in its stream, its send queue and its socket, which alone held 0.6 to 1.1 MB. Every new part waited behind them and timed out, until `UploadMonitor` revoked the delegation and its final checkpoint missed the deadline.
- **Fix.** The follower does what the executor does. `Detach` marks a connection's unacknowledged payloads as abandoned. Once those exceed 8 KiB and the stream's oldest payload has waited 0.8 s, the follower empties them and resets its bulk connection to the leader, which drops the queue and the socket's buffer. The empty payloads keep their sequence numbers, so the repair of bug 226 repeats the other executors' payloads exactly once and in order, whichever old copies still arrive. No format changes.
- **Not chosen.** A window on the follower's unacknowledged bytes. One small enough for a slow link would limit a fast and long one, and a single part can have 2 MB.
- **Cost.** None while the leader acknowledges within 0.8 s. A reset costs 100 ms, a handshake and a probe, and the other executors' unacknowledged parts cross the link again. A large relayed submission in that queue is lost, and repeated after 5 blocks.
- **Tests.** `discards_a_late_backlog_that_its_executor_has_abandoned` and `keeps_the_connection_unless_a_large_abandoned_backlog_is_late` in `ledger-core/tests/node/forwarding.rs`. The case `history/slow-link-between-voters-reverts` also covers the socket's reset, which the simulator does not model.
