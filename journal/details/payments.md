# Payments: details at `87d9b86c`

Constants, internal orderings and past runs that [the manual](../../docs/reference/payments.md) leaves out. The code takes precedence.

## Many payments at once

A block runs about 8,000 refunds, remainders and held credits of ended delegations, and queues the rest, which later blocks run first. Below a [limit in memory](../../docs/reference/quotas.md) of 11 GiB it runs proportionally fewer, and at least 1,024. A payment counts once more for each 4 KiB of its record, and a final credit to such a record is queued too. A queued refund is still in its source. A write or a lock
first runs the queued payments of its own records, however long the queue is. If that takes more than about 500 refunds, or 8,000 for all writes and locks of one block, it gets `overloaded`, which the SDKs retry.

## The economy test

`cargo test -p leasehold --test economy` runs matches with fees, late fees, joins, leaves, purchases, prizes and a rake under random faults. It checks the total and
the items of each block, and the final balance of each wallet. `LEASEHOLD_ECONOMY_MATCHES=5000` runs that many live matches on a saturated ledger.
