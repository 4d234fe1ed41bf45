# Bug 289: the loss of large packets into the leader reverts healthy matches

- **Symptom.** The leader's link drops packets above 1,400 bytes. Blocks and renewals continue, and matches with large checkpoints are revoked and revert.
- **Cause.** The executor changed to small packets and to a follower, but that follower forwarded in large ones. After 12 blocks the executor revoked.
- **Fix.** The revoke waits for 150 stalled blocks. A follower [forwards in small packets](../resumable-uploads.md) too, at the executor's request or after its own timeout.
- **Tests.** `commits_while_the_leaders_link_drops_large_packets`, and the case `leases/large-packet-loss-at-leader-reverts`, which also requires commits during the fault.
