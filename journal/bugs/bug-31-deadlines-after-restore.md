# Bug 31: a restore fired timers early and repeated lease IDs

- **Found by** the independent test of the operator's tools.
- **Symptom.** After a restore a daily timer ticked at once, `held_until_height` lay 10^9 blocks in the past, and lease IDs repeated.
- **Cause.** `start_generation` moves neither `next_tick_ms`, nor `End::height`, nor the lease and group counters.
- **Fix.** It stays unchanged, since chains that were restored earlier rerun it. Reads and, from block version 5, successors add the heights that restores have skipped. Blocks of version 5 move both counters to their generation's range.
- **Cost.** On a restored chain, a lease or group ID takes 6 bytes or more in a transaction.
- **Tests.** `deadlines.rs`; the cases `backups/restore-fires-slow-timers-early`, `backups/restore-reports-past-credit-deadline` and `backups/restore-repeats-lease-ids`.
