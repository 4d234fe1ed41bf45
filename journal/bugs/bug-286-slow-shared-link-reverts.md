# Bug 286: a congested link into the leader rolls back healthy matches

- **Found by** the last independent test of recorded histories. **Open**, with no attempt in code.
- **Symptom.** Three executors share 400 kbit/s with a queue of 3,200 bytes. After 12 to 35 s some revoke their matches, which revert although blocks keep committing. On `dd2522a3` that happened in 7 of 11 runs through followers, and in 2 of 6 without. `74aae873` fails too.
- **Cause.** Single connections stay in TCP's retransmission backoff for 3 to 6 s while another uses the link. By the code, `UploadMonitor` counts that as a stall and revokes after 12 blocks, and the final checkpoint misses its deadline on the same link.
- **Test.** The case `leases/slow-shared-link-reverts`, an intermittent expected failure.
