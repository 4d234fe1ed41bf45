# Keys that change during a delegation

## Problem

A delegation's key list was fixed, and everything named a record by its position in it: operations, deltas, locks, tokens and replays.

## How a transaction names a record

| Option | Result |
|---|---|
| The executor assigns IDs from a versioned table | A client must wait for an acknowledgement before it can name a unit that it spawned, or predict IDs. A revert takes back uncommitted IDs, so a replay would have to be renumbered, and every writer needs every table change. |
| The ledger assigns IDs to added keys, the executor to spawned ones | Stable across reverts for added keys only, and a key that leaves and returns gets another ID, which races with transactions in flight. |
| Only the original keys have IDs; all others are named by text | Chosen. A transaction means the same on every successor, no client tracks a table, and transactions without such keys run the old code after one byte comparison. It costs the key's text and a binary search per transaction and record. |

The table's order is a function of its set of keys, so the ledger, the executor, a standby and a subscriber agree on it although they learn of changes in different
orders. A checkpoint lists removals and insertions, and its delta then applies to two record sets of equal length, so the delta codecs did not change.

## An addition takes no sequence number

The first design made it a transaction of the log. That broke replay, which is allowed only if the lost sequences are exactly the handle's own transactions, and it
forced a checkpoint on an idle match. An addition now has its own counter in the key table.

## Where an added record waits

An addition and a checkpoint cross on the wire, so the ledger cannot merge the record into the base of the next delta. It stays beside the table until a checkpoint
covers it, across successors too, which keeps a revert O(1). The covering checkpoint encodes it against an absent record. That sends the value once more, but the
executor needs no second copy, and a promoted standby needs nothing beyond the committed checkpoint.

The ledger checks the limits against the committed state, and the applied state may have grown meanwhile. Accepting the addition anyway could make a checkpoint
too large for a block. So the executor declines it, and the checkpoint that covers it without its keys unlocks them.

The values are not in the feed. A burst of large additions would delay heights and renewals, as large grants did, so the executor reads them as it reads a grant.

## Prefixes

Owned prefixes never nest. Stored with the byte 0xff appended, each sorts directly after its keys, so the first entry at or after a key is its only possible owner: one
tree search, with no predecessor search and no probe per prefix length. A record under a prefix still gets a lock in the record map, so listings need no merge.

The median time of a whole transaction, from `cargo bench -p leasehold-ledger-state --bench prefixes` (one run, `dev` profile, a shared machine):

| Owned prefixes | Write under a prefix (refused) | Write beside one | Nested prefix (refused) | Free prefix |
|---|---|---|---|---|
| 100 | 1.1 µs | 4.2 µs | 1.6 µs | 8.7 µs |
| 100,000 | 3.8 µs | 6.2 µs | 3.6 µs | 11.5 µs |

With more checks in each transaction, the same run gave 4.4, 7.6, 5.1 and 14.3 µs for 100 prefixes, and 7.8, 11.8, 8.3 and 19.6 µs for 100,000.

A lock outlives its delegation, so a prefix once counted the absent keys of ended matches as records. It now removes those locks, at most 8,192 per request.

Taking a prefix from a resumable delegation abandons it, which can land a held credit under that prefix, and so create a record after the prefix was scanned. The
executor would then overwrite it. The scan is therefore repeated after the abandonment.

## Under load

One run of `scenarios/peak-joins.toml` at a tenth of its matches, joins and write budget, on an overloaded shared machine with the `dev` profile. Its
acknowledgement times mean nothing, and the generator marked it invalid for that reason. The figures that the budget sets:

| Join p99 | Leave p99 | Commit lag p99 | Floor |
|---|---|---|---|
| 0.73 s | 0.73 s | 6.0 s | 4.4 s: 680 bytes per match, over the 1,500 writes per second that the joins leave |

An earlier run, whose initial delegations were still queued, had a join p99 of 11.6 s: both share one class. Rebuilding the key table took 2.8 µs of each
tick that spawns a unit, with 50 original keys. Copying those in one piece takes 0.35 µs.

## A join that waited for its own caller

The economy test at 5,000 matches once timed out after its faults, with seed 149 on 8 cores. Eleven more runs all passed, five of them with that seed,
but eight took 179 to 225 s and three 95 to 107 s. Two slow runs were inspected: one had empty blocks, and the other no delegation on any executor.

`add_keys` reads the applied state until it has the new keys. If the delegation reverted during that read, and the handle did not resume automatically, the read waited for a
successor that only its own caller would start. It ended with the client's timeout of 120 s, and the join counted as incomplete. The test waits 120 s too,
so a revert at the very end of the faults would fail it. Pending transactions and new reads already got `Ended` in that state, and now pending reads do.
The test now fails if any join reaches the timeout, and a failure prints what each task waits for.

With the fix, the seeds 149 to 165 passed in 87 to 129 s each, with 60 s of faults. On `85b4d6f`, 149 and 170 to 172 passed in 86 to 113 s.
