# Credits and refunds

The payout example paid one match per block, exited when a winner's wallet was in another match, and left the fees of a match that
never finished in its pool. The first plan was a better example: batches, a record for each debt, and a second loop that pays a debt once its wallet is
free. That loop cannot be right. A read does not show that a wallet belongs to a resumable delegation, so paying it would abandon somebody's match.
The ledger has to hold the payment.

## A credit is an operation

| Option | Verdict |
|---|---|
| A list of credits in `finish` | A direct write needs them too, for the payout service and for a seller who is in a match. The list would pass through every layer of two SDKs, and through replay. |
| An operation with its target's key inline | Chosen. The apply engine debits the source like any `add`, and replay, the standby's log and the C ABI carry it as bytes. A refund is a list of the same operations. |

The executor checks the target's permission and the checkpoint's size before `applied`, because the ledger must not refuse a finish. The ledger
checks the permission again, or one executor's key could add to any record, and returns a forbidden credit to its source.

## Landing

Landing a credit lazily, at the next read or write of its target, would let a version change without a transaction. It lands when its target becomes
free instead. Scanning a delegation's keys at its end would make closing 4,096 delegations cost millions of look-ups, so an index lists the
keys that have held credits by delegation. Held credits of one key are one sum, so a treasury costs one entry.

## The write that abandons a match

A refund runs before the write that abandons its match, but a failed write must leave no trace. Together these two rules are a livelock: a
marketplace reads a wallet with a held credit, guards its version, and fails because the abandonment lands the credit; the failure undoes the
abandonment, and the next read is the same. Landing after the write avoids that, but a rematch could then not pay its fee from the refund.
So the write is evaluated on both states. If it fails on both, it leaves no trace. If it fails only after the abandonment, that stands, and the
transaction is in the block with its error.

## Measurements

One run each, in the test profile, on 32 cores at a load average of about 50.

| Run | Result |
|---|---|
| The payout example, 8,000 matches at 200 a second, two copies that crash every 0.05 to 1.5 s, a quarter of the wallets locked | The last match ended at 41.2 s, and was settled at 42.0 s. |
| 8,000 matches finish at once, each with a credit to a locked winner and to one treasury | All paid in 0.71 s |
| The economy test with 5,000 live matches and a saturated ledger, 60 s, 17 faults | 12,137 matches, 273 of them refunded. All 149 blocks and 10,000 wallets were right. |
| The same for 90 s with 23 faults, once matches also had joins, leaves, purchases, prefixes, standbys and reassignment | 8,569 matches, 7,035 joins and 7,015 leaves. All 118 audited blocks and 10,000 wallets were right. |
