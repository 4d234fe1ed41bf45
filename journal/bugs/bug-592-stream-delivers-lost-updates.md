# Bug 592: a Rust stream delivered lost updates after `acknowledge_rollback`

- **Found by** the independent test of the clients' fixes. A lagging subscriber applied them to the kept state, and committed 50 gold after a rollback to 0.
- **Cause.** The fix of bug 395 filtered only the C library's events.
- **Fix.** An acknowledgement that overtakes its event removes the handle's earlier updates and snapshots from the stream, announces them with `UpdatesDropped`, and gives an earlier `Opened` or `RolledBack` the kept state. Events that `receive_events` has already returned are beyond the SDK's reach.
- **What does not work.** Refusing transactions until the event is read would stop a program that acknowledges and repeats without reading its stream. Tags cannot select the events, because handles may share one.
- **Test.** `delivers_no_state_that_precedes_an_acknowledged_rollback`, `sdks/rust-stream-delivers-lost-updates-after-acknowledgement`.
- **Cost.** 16 bytes for each unread update, and one pass over the stream after such acknowledgements.
