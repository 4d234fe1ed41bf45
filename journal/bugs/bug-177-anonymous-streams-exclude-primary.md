# Bug 177: anonymous `OpenStream` requests kept a primary from its standby

- **Found by** an independent test, in which they delayed a standby by 8 s.
- **Cause.** Each request costs the ledger a query, so an executor refused all beyond 256. A refused primary then backed off for up to 16 s.
- **Fix.** Further requests wait in order, and one whose connection has closed costs no query. The limits on connections bound the wait: one round trip to the ledger per 256.
- **Test.** `accepts_a_stream_behind_more_anonymous_ones_than_it_queries_at_once`.
