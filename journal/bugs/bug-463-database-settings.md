# Bug 463: a publication, a `lock_timeout` or a `statement_timeout` stopped the sink

- **Found by** independent tests of the sink.
- **Cause.** The position table had no replica identity, a lock timeout counted as a wrong setting, and a reload deleted all rows in one statement.
- **Fix.** A new position table has `REPLICA IDENTITY FULL`, and an existing one gets it once it is published. Each transaction sets its own timeouts and isolation level. A reload deletes ranges of 4,096 keys. The reset of `transaction_timeout` needs PostgreSQL 17, where it was run once, outside CI.
- **Cost.** A sink that waits for another's load counts a failure every 16 s.
- **Test.** `history/publication-stops-sink`, `history/lock-timeout-ends-second-sink` and `history/sink-sends-unbounded-statements`. `history/statement-timeout-stops-reload` is too slow for CI.
