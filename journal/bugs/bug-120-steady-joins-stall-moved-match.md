# Bug 120: steady joins stall a moved match, and stop the commits of a switched one

- **Found by** the independent test of executors and checkpoints, on `310bec8`, to which line numbers refer.
- **Symptom.** Executors are 100 ms (round trip) from the ledger, and one match gets 15 `add_keys` a second. With no fault, no join returns while the joins continue (0 of 351 in 23 s). After a plain SIGTERM of its executor, the successor serves nothing for as long (over 20 s), while the records stay locked. With `--standby` it is served after the switch, but commits nothing. Seen once, with the same cause: 100 joins that no checkpoint covered yet, a failover, then `revoke`: the healthy new primary needs 10 s for its base, and applied transactions are rolled back.
- **Cause.** The loader reads one addition per round trip, and hands over the grant and the additions only once it has caught up with `announced`, which each block raises: `executor/src/engine/ledger/loader.rs:283` and `:166`. A promoted standby also reads again all additions that it has from the log before `install_base`.
- **Fix.** Each addition has its own read, and one request carries many. They are delivered in order as they arrive. A grant waits only for the additions that preceded it.
- **Tests.** `applies_additions_that_are_announced_faster_than_one_per_round_trip`; the case `standbys/steady-joins-stall-moved-match`.
