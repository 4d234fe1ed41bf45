# Bug 341: an automatic revoke took 18 s with syncs of 2.5 s

- **Found by** an independent test. It reproduces with a standby, and clients that have lost both executors.
- **Causes.** The match first moved, and its successor waited for 4 s of silence again. An owner's report also took two blocks to reach the executor.
- **Fix.** A match moves only if [the budget](../revoke-budget.md) has room for its successor's revoke, and the leader passes a report on while a block is slow.
- **Tests.** `returns_the_matches_of_clients_that_have_lost_all_executors`, and the case `revokes/slow-blocks-delay-automatic-revoke-of-protected-match`.
