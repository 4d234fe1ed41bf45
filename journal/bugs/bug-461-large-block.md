# Bug 461: one large block stopped the sink on a slow link

- **Found by** the independent test of history, with a revert of 37 MB at 20 Mbit/s.
- **Cause.** A block was one statement, and the server counts its upload as idle time.
- **Fix.** A statement has at most 4,096 rows and about 512 KiB. An update's transaction needs no other bound: it has one page and the block that the page completes.
- **Cost.** The link must carry 50 kB/s, now also for a load.
- **Test.** `history/sink-stalls-at-large-block` and `splits_a_block_by_bytes_and_by_rows`.
