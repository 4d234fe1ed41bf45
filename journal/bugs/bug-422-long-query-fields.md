# Bug 422: long cursors, tokens and names stayed in memory

- **Found by** the independent tests of the store and of the guards. Anonymous queries with fields of 1 MB made a node keep 3.6 to 5 GiB.
- **Cause.** `EmptyRanges` kept a listing's cursor, `record_listing` a token that the session had dropped, and an archive counted its pending queries, not their bytes.
- **Fix.** `Query::bound_fields` runs before a query waits. It cuts a prefix, cursor, name or key after its first excess character, and refuses overlong lists. The driver applies the session's limit on tokens. `PendingBytes` charges history queries with their tokens.
- **What failed.** Refusing an overlong prefix: bug 323's case requires the empty page that 0.2.0 gives.
- **Tests.** `truncates_an_overlong_cursor_without_changing_the_page`, `refuses_an_overlong_list_before_it_waits`, `limits/pending-queries-exhaust-memory` and `limits/long-listing-cursors-stay-in-memory`.
- **Cost.** None.
