# Bug 119: at a long round trip to the ledger, every commit expires

- **Found by** the independent test of executors and checkpoints, on `310bec8`, to which line numbers refer.
- **Symptom.** The executor's round trip to the voters rises to 0.9 s, with no loss and no bandwidth limit. One transaction of 480 kB is applied, and has no outcome after 90 s: 55 commits expire after about 30 kB each, and the lease stays. With `--small` (8 bytes, round trip 1.5 s) every commit arrives just too late, the executor stops renewing, and the match is rolled back after 10 s, although its renewals were being accepted. The documented 12 blocks arguably allow this second result.
- **Cause.** A commit is valid for a fixed 3 blocks (`executor/src/engine/checkpoints/checkpointer.rs:24`) plus `estimate_upload_time`, which is 0 unless bandwidth is the limit (`ledger/uplink.rs:102`, `flow_window.rs:137`). It counts neither the round trip nor the round trips that a window of 32 KiB needs, and does not grow after an expiry. Related to bugs 58 and 65 (`slow-forwarding`), whose triggers are bandwidth limits.
- **Fix.** A commit's validity and a connection's timeout include the measured round trip, and the round trips of its windows. Each expiry lengthens the delegation's next validity. One renewal in flight also kept the window from ever growing, so a second transfer may now start beside it.
- **Tests.** `commits_at_a_long_round_trip`; the case `checkpoints/long-round-trip-expires-every-commit`.
