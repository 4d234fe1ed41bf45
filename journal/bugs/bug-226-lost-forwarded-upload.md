# Bug 226: a lost part of a forwarded upload ends a healthy delegation

- **Found by** sweeps of the simulator, in about 1 of 4,000 seeds. An independent test repeated it on real processes, with 13 resets a second between voters: all four matches ended in 3 of 4 runs, and reverted in 2.
- **Symptom.** An executor uploads its commits through a follower, while messages between ledger nodes are lost. No checkpoint of a delegation commits for 14 to 19 blocks, and the executor revokes it although its writer is served. A revoked delegation can revert.
- **Cause.** The executor's flow control assumes a connection that loses nothing or fails visibly. The hop from a follower to the leader lost messages silently, and only the executor's timeouts repaired that. The simulator's trace now shows each lost forwarded message, which gave these costs:

  | Lost | Cost | Seen in seed |
  |---|---|---|
  | A `Received` | The window stays full until a renewal's answer or the backlog's timeout: 3 to 6 blocks | 710058 |
  | A part | The leader confirms the later parts, and refuses the commit only at its end. All of it is sent again. | 710058 |
  | A whole commit, or the `UploadedCommit` that ends one | Its confirmation is another message, so the executor believes that the leader has it, and waits 5 blocks | 710058, 802237 |

  Three such losses outlast the 12 blocks of `UploadMonitor`, or the 15 of a revoke.
- **Fix.** The follower numbers these messages and keeps them until the leader acknowledges them (`ledger-core/src/ordered_stream.rs`). It answers `Received` on that acknowledgement. While one is missing it probes every 100 ms, and repeats from the gap that the leader reports, also to a new leader. The executor is unchanged.
- **Not chosen.** A resend through another voter, which was the first idea: all followers have the same fault, and each change of the route discards a slow upload. A retransmission timer would fill a slow link between voters with copies.
- **The other forwarded messages** have a repetition that does not depend on an answer:

  | Message | Repeated |
  |---|---|
  | Demand, credit | Each block |
  | Renewal | Once it misses its block, and through every voter when it is late |
  | Group change | Every 500 ms |
  | A client's transaction, an executor's revoke | By the follower every 5 blocks, and the leader repeats its response |
  | A player's report | By the client, periodically |
  | The refusal of a commit | The commit is sent again, or expires |
- **Cost.** A follower holds up to 64 MiB of unacknowledged messages, for 5 s after the last acknowledgement. Each has about 20 more bytes. The direct path is unchanged.
- **Tests.** `ledger-core/tests/node/forwarding.rs` loses every set of up to three messages; four of its six tests fail without the fix. It replaces a case that depended on seed 710058, and a test that expected the refusal after a lost part. The case `leases/voter-resets-revoke-served-match` passes. Of seeds 710000 to 710299 with `--faults executor_pause,executor_slow_link,cut_from_leader`, 3 failed before and none after, and expired commits fell from 753 to 217.
