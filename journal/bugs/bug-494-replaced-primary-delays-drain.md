# Bug 494 (open): after a provisional promotion, the old primary's drain waits 16 s

- **Found by** the independent test of the fix of bug 432, which causes it. That fix stays, because its bug lost transactions.
- **Cause.** Nothing tells the old primary that the promotion has become final, so it keeps its states for `MAX_BLOCKS_WITHOUT_OFFER`.
- **Test.** `standbys/replaced-primary-delays-drain`, an expected failure.
