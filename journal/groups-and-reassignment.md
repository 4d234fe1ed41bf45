# The ledger's side of standbys and reassignment

## The promotion event

A promoted standby needs each member's committed checkpoint as the base of its next delta. In the event, 5,000 matches would be 22 MB in one feed block,
which is the fault of `bulk-state.md`. The event therefore has only sequences, terms and revocations. The executor serves from its
replica at once, and reads the bases as it reads grants.

## Decisions

| Question | Choice | Why |
|---|---|---|
| Does a row name its lease, or only its group? | Its lease. A promotion rewrites each member's row and index entries. | It costs about what an expiry does, and no reader, checkpoint or revocation needs a second look-up. |
| How does a checkpoint name its term? | It does not. A row has the height of its last promotion, and a commit with an earlier reference height is refused. | A term would add a byte to each checkpoint. |
| Is a group created with a standby? | No | The primary then has one way to gain a standby, and no standby waits for a stream that has not been opened. |
| Who chooses the standby? | The ledger ranks three candidates, and the primary tries them. | The primary alone knows whom it reaches. Ranks that start at a position derived from the primary and the group spread simultaneous requests: 8 executors on 4 hosts get 3 to 5 groups each. |
| Are changes a field of a commit? | No, a transaction of their own that travels as a renewal does. | A lease has one free renewal per block, and a failover must not wait for the next. |

A dead primary's lease looks usable for five more blocks. New delegations would join a fresh group there, without a standby, and revert. So a promotion
stops placement on the deposed lease until it renews.

## Reassignment

An expiry costs one write, so it cannot start 5,000 successors itself. It only reserves them, and the builder adds transactions that list them, charged as a batch
of resumes is. They take at most 75% of a block. With one delegation per write, that is 6,600 delegations before a reservation lapses.

A reserved delegation is an ordinary resumable one whose records are still locked, not a new kind of continuation. So `resume`, `close` and an administrator's
revoke needed no new case. It lapses at the height at which the longest permitted lease, 25 blocks, would have expired, which reuses that limit's argument for 15 s.

The retry limit counts reassignments whose successor lived less than a minute. Resetting it at each checkpoint would let a match that commits once and then
crashes its executor continue for ever, and would never reset for an idle match.

With a direct write retried on each of 5,000 matches, a kill reassigned all of them for 79 writes, and no write came between.

## Early expiry

One run of `restart.toml`, scaled down to 16,000 matches and 5,000 reads/s, on a shared machine with a load average near 90: the records were writable
after 1.03 s, the matches resumed after 1.14 s, and no tick was lost.
