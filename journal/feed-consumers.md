# Consumers of settled changes

The problem: a marketplace needs every change once, across failures of an archive, of its database and of itself, and must be able to start on millions of records.

## The SDKs pull pages

| Option | Result |
|---|---|
| A stream, as watches have | Not built. It needs flow control, a restart on each failover, and a second copy of the watch logic in the browser bundle. |
| Stateless pages, with one request ahead | Chosen. Failover is the retry of a query, and memory is two pages and one open block. The bundle grew by under 4 kB with brotli. |

- **A client stays with one archive** until it refuses or is silent for 900 ms. The other reads rotate, but an archive that replays its log would then delay every second page.
- **Existing records have no height until their last batch.** With the listing's height on every page, a consumer that saves `height` after each batch and crashes would lose the rest without an error.
- **A batch without changes** reports the height. Otherwise the consumer of a quiet prefix would keep an old height, and get `gap` after a week.

## The sink

| Question | Chosen | Rejected, and why |
|---|---|---|
| Two sinks | Each transaction locks the position row, and skips the blocks that it already covers. | A session's advisory lock: a paused sink or a dead host keeps it, and a pooler breaks it. |
| The first load | One transaction, with `DELETE` and a `COPY` per page | A resumable load shows a partial table, and `TRUNCATE` blocks readers. The cost is that an interrupted load starts again. |
| Keys | `bytea` | Escaped `text` gives two spellings, and depends on the database's encoding. |
| Another chain ID | Reload only if its heights are of a later generation. | Always reloading lets a staging sink replace production's table, and the two then alternate. |
| `sslmode=require` | libpq's meaning, without verification. The default verifies. | Always verifying refuses the URLs that hosted databases hand out. |

## The dashboard

Its page may read only its own node, and no node knows an archive's HTTP address. So a node forwards a record's history, over one connection with one query at a time.

## The checker

A full listing of 3 million records in each block would be most of the ledger's load, and a listing's first page pins a state for 10 minutes. The checker reads 1,024 random keys per block instead.
A mirror keeps each key's last height, so a sample needs no synchronization with it: one that arrives early waits, and one that arrives late skips the keys that have changed since.

Samples alone were not enough. An SDK that dropped one change of one block passed a whole run, because the record changed again before a sample or the final listing read it, and all consumers had the same bug.
So the checker also watches the ledger: all records in a small run, and the direct writers' records in a large one, where a watch of every checkpoint cannot keep up.

## Measurements

`scripts/compare-feed --records 1000000 --transactions 500`, a release build, on 32 cores at a load average near 70. The server and its consumer shared two cores.

| | Three rounds |
|---|---|
| Catch-up through the Rust SDK | 1.76, 2.39 and 2.17 million changes/s |
| An etcd 3.4.23 watch of the same changes, whose bytes are not decoded | 0.39, 0.45 and 0.47 million changes/s |
| The sink's first load, into PostgreSQL 15 with `fsync` | 310,000, 289,000 and 310,000 records/s |
| A key's history through the SDK, among 500,000 changes | 0.9 ms at the median, 3.5 ms at p99 (one round) |

`marketplace` with 3,000 matches and 300,000 records, at a load average near 90, one run: no violation, `feed_lag_p99_s` 0.19 and `feed_catch_up_s` 0.6.
