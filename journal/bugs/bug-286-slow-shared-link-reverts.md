# Bug 286: a congested link into the leader rolls back healthy matches

- **Found by** the last independent test of recorded histories.
- **Symptom.** Three executors share 400 kbit/s with a queue of 3,200 bytes. After 12 to 35 s some revoke their matches, which revert although blocks keep committing. On `dd2522a3` that happened in 7 of 11 runs through followers, and in 2 of 6 without. `74aae873` fails too.
- **Cause.** Single connections stay in TCP's retransmission backoff for 3 to 6 s while another uses the link. By the code, `UploadMonitor` counts that as a stall and revokes after 12 blocks, and the final checkpoint misses its deadline on the same link.
- **Fix.** The executor revokes only after 150 stalled blocks, and a new connection [continues the upload](../resumable-uploads.md).
- **Tests.** `commits_over_a_congested_link_with_a_short_queue`, and the case `leases/slow-shared-link-reverts`. An election often ends the case's fault early, so the simulator's test is the stricter one.
