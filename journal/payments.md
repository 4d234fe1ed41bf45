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

## Bounding the payments of a block

An outcome ran all its refunds and held credits at once. Under a prefix their number has no limit: 1.5 million stopped the chain for 6.8 s. A batch `close`
or a lease's expiry could do the same with 128 refunds for each of thousands of delegations.

| Option | Verdict |
|---|---|
| Limit the held credits under a prefix | A finish's credit cannot be refused, and it does nothing for refunds. |
| Show the credit as applied in reads, and store it later | A watch would still have to list 1.5 million keys in that block, or disagree with a read. Refunds would need an index by target. |
| An allowance per transaction | An expiry costs one write, so nearly everything would be queued even on an idle chain. |
| A quota per block, and a queue | Chosen. A queued amount stays in its source or is held, so no read changes its total. A write or a lock first runs the payments of its own keys. |

A write that does this and then fails stays in the block, for the reason of the previous section. One transaction runs at most 512 refunds that way, or refused
requests could repeat the block's whole quota each. A waiting list longer than 1,024 continues at a lower priority, so that it delays no other match.
These payments first shared the quota of the outcomes, so one batch `close` made the later writes of its block `overloaded`. They now have a second quota of the same size.
Without any, 800 writes of 512 refunds would take an estimated 2 s.

With 1.5 million held credits, the finish's block now takes 33 ms, and all are applied after 184 blocks of at most 56 ms (one run in one process, test profile, load average 50).

## Joins that pay

| Question | Chosen | Rejected |
|---|---|---|
| A fee into a pool that the executor holds | The ledger keeps it with the addition, and reports it as held. The executor adds it with the keys, or declines both. | A plain credit, which the match would not see until its end. A stake record per joiner, which every game would have to merge. |
| Who reports that a join failed | The ledger, which keeps the numbers of returned additions | The executor's state. It cannot tell a decline from a release, and a successor can accept what its predecessor declined. |
| Recognizing a retry | An ID, and by default the request's contents if it changes a balance | Only an ID, which leaves the default unsafe. Locking the keys again without the charge, which gives a real second join away. |

The first SDK version kept polling a pending addition while its handle waited for the same task to resume the match. It now returns at once in that case.
The simulator found the first uses of a late fee by itself: its joins already traded with random accounts, some of which the match held.

## Allowances

The chain's free bytes were divided among owners by their number of delegations, so 40,000 idle matches left another owner's match less than 60 kB. An equal share
per owner fails in the same way with many owners. The owners of a lease now share one allowance, and each has 512 KiB of its own from the bytes beyond the pool.

## Measurements

One run each, in the test profile, on 32 cores at a load average of about 50.

| Run | Result |
|---|---|
| The payout example, 8,000 matches at 200 a second, two copies that crash every 0.05 to 1.5 s, a quarter of the wallets locked | The last match ended at 41.2 s, and was settled at 42.0 s. |
| 8,000 matches finish at once, each with a credit to a locked winner and to one treasury | All paid in 0.71 s |
| The economy test with 5,000 live matches and a saturated ledger, 60 s, 17 faults | 12,137 matches, 273 of them refunded. All 149 blocks and 10,000 wallets were right. |
| The same for 90 s with 23 faults, once matches also had joins, leaves, purchases, prefixes, standbys and reassignment | 8,569 matches, 7,035 joins and 7,015 leaves. All 118 audited blocks and 10,000 wallets were right. |
| The 8,000 finishes again, with the quota per block, while nothing else compiled | All paid in 0.92 s |
