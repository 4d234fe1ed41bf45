# Bug 551: the mirror stayed wrong after `TRUNCATE`, a recreated table or `pg_restore --clean`

- **Found by** the independent test of clients. The position kept advancing, and the table had only later changes.
- **Cause.** An update checked only that a table of that name existed. A position table with no row or two, as `pg_restore` leaves it, ended the sink.
- **Fix.** Each transaction compares the filenodes of both tables and their partitions with those of the last load, which the position table's comment stores. If they differ, or the position has another number of rows, the sink reloads. It waits while the table has no primary key, because `pg_restore` adds that after the rows.
- **Rejected.** A trigger on `TRUNCATE` misses a restored table, whose dump has the trigger. A new column would break logical replicas and `SELECT *`, and adding it would wait for every reader.
- **Cost.** `VACUUM FULL`, `CLUSTER` and a restored dump cause a reload. Tables of 0.2.0 are taken as they are. A role that does not own the position table keeps the filenodes in memory, and so misses a `TRUNCATE` while it is stopped. Rows that someone edits are not detected.
- **Test.** `history/truncated-mirror-stays-wrong` and `history/replaced-rows-leave-mirror-wrong`.
- **What failed.** A reload deleted every row first, so `VACUUM FULL` cascaded into the application's tables (`history/vacuum-makes-sink-delete-referencing-rows`). It now replaces the rows, and deletes only the absent ones.
