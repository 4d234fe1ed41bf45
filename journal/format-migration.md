# Migrating the state, blocks and transactions

## Problem

The next features add fields to rows and transactions. A node of the release has a snapshot and the blocks after it, and the five snapshots have different
heights. All five must reach one state hash, and the logged blocks must keep their effects although the rules change.

## Options

| Option | Result |
|---|---|
| Keep the released state machine, and convert at the first new block | Exact by construction, but a second copy of 4,000 lines. |
| Keep the old hash for every state that the old format can express | Needs a conversion in both directions for every type, for ever. |
| Convert on load, and replay old blocks with the new code under a flag | Chosen. Correct if converting and replaying commute. |

That condition is tested directly. `scripts/record-replay-fixture` runs the release on 484 random blocks, with gaps long enough for every kind of retention
to expire, and keeps 16 snapshots. The test replays from genesis, and compares with each migrated snapshot. The history includes what later rules forbid:
overlapping transfers, unbounded durations, one executor name under two principals, and withdrawals under live delegations.

## What was not obvious

- A receipt stores the error messages of a batch, so their wording is part of the state hash until the receipt expires.
- Data directories and peers know a genesis by its state hash. A node with a snapshot may no longer have the import, and could not compute a new one.
  So a genesis that sets no newer parameter keeps the old hash, which needs only the header and the principals in their old layout. One that sets a newer
  parameter gets the new hash, and is refused: the other nodes would have migrated with the default.
- The older process-level fixture compared the state hashes of later empty blocks with recorded ones. No new format can match those. It now compares the
  five nodes with each other, one of which fetches an old snapshot from a peer, and the records and outcomes with the release's own output.
