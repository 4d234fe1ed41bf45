# Bug 469: the guide's `playMove` spun on a closed handle

- **Found by** the independent test of the clients. After a rollback without a state, the loop never yielded.
- **Cause.** Every later call repeated the close reason, whose code is `rolled_back`.
- **Fix.** Later calls fail with `stale_delegation`.
- **Test.** `sdks/guide-loop-spins-on-closed-handle`.
