# Bug 590: a subscribed player was not told of a commit while its match was revoked

- **Found by** the independent test of the clients' fixes. After a lost acknowledgement and a revoke, `apply` stayed pending. The fix of bug 397 had caused it.
- **Cause.** Inferred acknowledgements waited for a successor's state, and a resumable delegation may never get a successor.
- **Fix.** The handle reads the last checkpoint from the ledger, and reports it as a `Snapshot` before those outcomes. An owner now gets that state too. The C library requests it for the outcomes that it has deferred itself. If the ledger withholds it from an invalid token, the outcomes come without it.
- **What does not work.** Reporting the outcomes at the end lets a successor accept a move from the stale state. Answering a pending read with the checkpoint can miss a successor's transactions.
- **Test.** `handles/revoke-withholds-commit-from-subscribed-player`, and `subscribers.rs` of the core's tests.
- **Cost.** One read of the ledger in that situation. A `Snapshot` after `Ended` may answer no read.
