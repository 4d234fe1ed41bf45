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

## The second migration

Version 1 converts to the frozen layouts of version 2, and those to the current ones, so a new field has one default. A test traces the frozen copies and
compares them with the released pin, which also catches a change to a type that they use without a copy.

The fixture of `a5ade5c` has 164 random blocks and 8 snapshots. It continues from the followers' state, also in the 15 blocks in which the leader diverged.

A restored chain was identified by the state hash of its backup after the change of principals and counters. Computing that in the old format would need
a backward conversion of every row, and the old sizes of all charged values. It is now identified by the backup's own hash and the changes, which no format
affects. The cost: on the upgrade, a node of a restored chain records its identity anew instead of checking it.

## Block version 5

Logs of 310bec8 record state hashes, so its blocks must keep theirs exactly. `310bec8.replay.gz` has that release's hash after each of 22,934 blocks:
random payments, random requests around a restore, and the scenarios of the tests of the new rules. Removing any one of the 13 gates fails the replay.

One encoding changed without a gate. `BASE_TOGGLE` was the short form of a checkpoint with a sole writer's slot update and no transaction.
The ledger refused that checkpoint, and the release's executor cannot produce it, because it reports only slots that changed.
