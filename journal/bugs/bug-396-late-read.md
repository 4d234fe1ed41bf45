# Bug 396: a `read` delivered lost state after the rollback's notice

- **Found by** the independent test of payments. With a blocked event loop, 9 of 10 matches committed rolled-back gold.
- **Cause.** A result waits behind the handles' events, and was not checked again when it was delivered.
- **Fix.** Each layer that queues the result of `read` or `resume` (the Rust future, the C session, Python's and C#'s task) repeats the call if a rollback has outdated it.
- **What does not work.** Delivering the result at its snapshot's position is not enough, because a blocking acknowledgement overtakes it.
- **Test.** `sdks/late-read-returns-lost-state`.
- **Cost.** One more round trip for such a read.
