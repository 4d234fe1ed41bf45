# Bug 293: a subscriber missed updates without a notice

- **Symptom.** At a failover, 40 to 64 of 100 subscribers missed committed updates without `updates_dropped`.
- **Cause.** A reopened channel starts from a new snapshot, and reported only `opened`. So did a reconnect, a switch, a move and a resume, and a rollback to a checkpoint that the subscriber had not reached.
- **Fix.** The handle keeps the sequence and the count of additions that its events have reached. `UpdatesDropped` precedes any `Opened` or `RolledBack` whose state is further.
  The C ABI then repeats the opened state as `state_replaced`, for which its applications wait, and starts no read: thousands of handles reopen at once.
- **Tests.** `client-core/tests/core/subscribers.rs`, the simulator's check of each replaced state with the injected bug `skipped-updates-not-reported`, and the case `handles/subscriber-misses-updates-at-failover`.
