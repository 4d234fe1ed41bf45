# Bug 227: a slow downlink makes an executor revoke a healthy match

- **Found by** the independent review of the fix of bug 215, which caused it. That fix stays, because its bug locked records for ever.
- **Symptom.** The link from the ledger has 64 to 72 kbit/s and a queue of 800 ms. After an addition of 100 kB, 6 to 10 of 20 executors revoke their match. With one cut of 2.8 s it also happens at 128 kbit/s. No revoke rolled anything back; that of a promoted standby, which was not tried, could.
- **Cause.** The first window fills the queue and stops the feed. Each change of the source counts as a failure, and answers of 1 KiB count as progress only after 8 KiB on one connection (`download_monitor.rs`).
- **Attempts.** To count every answer as progress passes the case in 2 of 2 runs, and to count 4 KiB across connections in 2 of 3. Both fail three tests of `downloads.rs`, probably because a path that drops large packets also passes a few small answers on each connection, so that its delegation ends too late.
- **Left to try.** Count every answer, and keep the window at its minimum after repeated failures, so that such a path loads the state in small answers.
- **Test.** The case `history/slow-downlink-revokes-match`, an expected failure.
