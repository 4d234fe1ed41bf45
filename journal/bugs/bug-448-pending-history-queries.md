# Bug 448: a connection to an archive could follow only 1,024 feeds or recordings

- **Found by** the independent tests of audiences and of the guards. A relay with 1,500 delayed matches kept disconnecting spectators, and most of a client's 2,000 feeds fell silent.
- **Cause.** Each follower keeps one long poll pending, and a connection had at most 1,024.
- **Fix.** The limit is in bytes. A connection has 3 MiB of its own, and borrows up to 45 MiB from 256 MiB that all share. That holds a query for each of a relay's 16,384 spectators.
- **Tests.** `connection_borrows_for_a_relays_queries_and_keeps_its_own_bytes_during_a_flood`, `relays/many-delayed-matches-starve-spectators` and `history/many-feeds-of-one-client-fail`.
- **Cost.** None. One connection's pages are still read one at a time.
