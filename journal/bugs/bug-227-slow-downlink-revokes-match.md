# Bug 227: a slow downlink made an executor revoke a healthy match

- **Found by** the independent review of the fix of bug 215, which caused it.
- **Symptom.** The link from the ledger had 64 to 72 kbit/s and a queue of 800 ms. After an addition of 100 kB, 2 to 10 of 20 executors revoked their match. With one cut of 2.8 s it also happened at 128 kbit/s. A promoted standby on that link committed after 35 s in 2 of 2 runs, but an engine test shows that it could be reverted.
- **Cause.** The first window fills the queue and stops the feed. Each change of the source counted as a failure, and answers of 1 KiB counted as progress only after 8 KiB on one connection (`download_monitor.rs`).
- **Fix.** Any answer ends a stall, so a read that advances ends no delegation. A path that drops large packets, and on which the segment limit has no effect, also passes a few small answers per connection. After the third failure the executor therefore reads one range of 1 KiB at a time for 12 blocks, and such a path loads the state. A grant now needs 12 blocks without any answer, and an addition 20. A grant's 18 blocks caused [bug 285](bug-285-election-delays-revoke-of-unloadable.md).
- **What failed.** Counting every answer alone left 1 of 20 revokes, and 3 with a cut, because the congestion passed no answer for 12 blocks. It also exposed bug 233. With 26 blocks for an addition, a late final checkpoint missed the 15 s.
- **Cost.** A delegation whose addition can never load ends 3.2 s later. A path that passes only answers of 1 KiB loads about 1 KiB per round trip, and its delegation is no longer revoked.
- **Limit.** A link that delivers blocks but no answer for over 4.8 s (8 s for an addition) cannot be told from one that never will.
- **Tests.** `crates/executor/tests/engine/downloads.rs`, whose paths that never load now drop responses above 1,000 bytes, because those of 1,400 load. The cases `leases/slow-downlink-revokes-match` and `standbys/slow-downlink-reverts-promoted-match`.
