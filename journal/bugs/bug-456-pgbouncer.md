# Bug 456: the sink exited behind PgBouncer's transaction pooling

- **Found by** an independent test of the sink, as `prepared statement "s1" already exists`.
- **Cause.** A killed sink left its named statements in a server session, which the next sink got. The exit after a dropped table was probably bug 552.
- **Fix.** The sink prepares nothing (bug 460).
- **Test.** `history/sinks-work-behind-pgbouncer`.
