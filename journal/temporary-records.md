# Temporary records

Units and stakes of ended matches stayed for good, and filled the quota. A game could delete them in its finish, but not after a timeout or an abandonment.

## Deleting them

| Option | Verdict |
|---|---|
| Remove each record at the outcome | 8,000 matches of 50 records are 400,000 removals in a block that is not charged for them. |
| Let the cleanup remove them | They stay visible for up to 10 minutes, and a rematch could not take the prefix. |
| Set a flag on the row, which holds the values anyway | Chosen. Reads show them as absent from that block on. The cleanup already visits each lock, and now removes it instead of copying the value back. |

## Where the money goes

The ledger cannot tell a balance from a unit's first 8 bytes. One target per temporary prefix would turn every unit into money, so a remainder has a prefix of
its own, which may be a single key.

A held credit would have to reach the remainder after the outcome, but a waiting list is applied over many blocks, by when the row may be gone. A match never sees
a held credit, and no refund is paid from one. So such a credit goes to the remainder's target at once, which gives the same final balances.

Another match's finish cannot be refused. Returning its credit to the source was considered, but that source can be temporary too. The credit is held, and creates an
ordinary record after the deletion.

## Measurements

8,000 matches, each with 50 units of 64 bytes, a prize and a remainder.

| Run | Result |
|---|---|
| All finishes in one block, in one process (`opt-level = 1`, load average 48, one run) | 364 ms, against 212 ms without temporary records. The next two blocks took 15 ms and 5 ms with both. |
| On a cluster, with the finishes spread over 2.5 s (test profile, load average 92, one run) | All had ended after 3.07 s. The longest interval between blocks was 429 ms. |
| On a cluster, all at once (test profile, three runs) | All had ended after 0.9 to 1.1 s. The longest intervals were 0.74 to 0.98 s, which include a delay of the timer: it shared a task with the 8,000 finishes. Not repeated since. |

`LEASEHOLD_PAYOUT_MATCHES=8000 LEASEHOLD_PAYOUT_SPREAD_MS=2500 cargo test -p leasehold --test sdk -- --nocapture matches_that_end_together_leave` repeats the second run.
