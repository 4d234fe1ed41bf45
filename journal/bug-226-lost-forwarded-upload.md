# Bug 226: a lost part of a forwarded upload ends a healthy delegation

- **Found by** sweeps of the simulator, in about 1 of 4,000 seeds. An independent test repeated it on real processes, with 13 resets a second between voters: all four matches ended in 3 of 4 runs, and reverted in 2.
- **Symptom.** An executor uploads its commits through a follower, while messages between ledger nodes are lost. No checkpoint of a delegation commits for 14 to 19 blocks, and the executor revokes it although its writer is served (seeds 404731 and 410821). In seed 710058, with selected faults, a revoked delegation reverts.
- **Likely cause**, from the traces. A lost `Upload`, `Received` or `UploadedCommit` (`ledger-core/src/forwarding.rs`) costs or stalls the whole upload. The executor stays with that follower until `UploadMonitor` gives the delegation up.
- **Left to try.** After the refusal of a forwarded part, or two blocks without an answer to a forwarded upload, send it again through another voter.
- **Tests.** The cases `checks/lost-forwarded-upload-reverts-match` and `history/voter-resets-revoke-served-match`, both expected failures.
