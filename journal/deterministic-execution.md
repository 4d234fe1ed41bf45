# Execution as a function of state and block

## Problem

The leader executes refused transactions too, and in other batches than its followers. Two caches made that visible:

- A refused placement built the lease ranking. A lease that ended later in the block stayed in its affinity orders, and shifted the sets of eight. The
  followers built the ranking after the lease had ended, and placed the successors elsewhere.
- A follower prepared all checkpoints of a block first, and accepted one whose model an earlier transaction of that block had replaced.

## Options

| Option | Result |
|---|---|
| Copy the state before each transaction, and restore it after a refusal | Not built. Every change would then copy its path again, for each of a commit's 64 checkpoints too. It also leaves the second fault. |
| Drop the ranking after a refusal | Not built. Under overload most placements are refused, and each would sort all leases. |
| Make each cache a function of its inputs, and detect any other trace | Chosen. |

- The ranking equals one built anew.
- A preparation has no access to the state. Its inputs are a context and a row, and it is used only if both are still equal.
- A fingerprint of the state and of the block's log is taken before each transaction. If it differs after an error, the transaction is included with that
  error, so the followers make the same change. Before, only an abandonment was detected, through the outcome cursor.

The audit of every handler found no third fault. Blocks of version 3 replay with their followers' rules.

## The property test

It builds blocks of 21 kinds of transactions with 14 kinds of refusals on 1 to 40 leases. It compares the leader with a follower that has just loaded a snapshot,
and with another batching. With either fix reverted it fails within a second.

Its first version missed the second fault. Its two models had been trained on other record shapes, so both encoded every delta alike, and a replaced model
still decoded it. Only reverting the fix showed that.

## Work that its charge did not bound

One block of 800 transactions in the optimized test profile, one run each on a loaded machine. The first two rows have 10,270 delegations on one lease, and the others 1,000 leases.

| Block or query | Before | After | Change |
|---|---|---|---|
| `RevokeLease`, repeated | 770 ms | 22 ms | The index by lease no longer has the revoked delegations. |
| `ReportUnreachable` of a lease, repeated | 1,163 ms | 5 ms | A block has the events of one owner and lease once. |
| `PublishModel` | 135 ms | 6 ms | A count shows whether any lease lacks a model. |
| 200 `Administer` that add a key | 654 ms | 10 ms | One event per principal and lease at the end of the block. |
| `Query::Group` | 854 µs | 31 µs | It ranks the 32 leases that follow the primary. |

What remains is bounded by a limit, and not by the transaction's size. A checkpoint costs time in proportion to its delegation's values, and a write in proportion to the records
that it names. An `Extend` checks each key against each permission unless one prefix covers them all. An expiry or a promotion visits each delegation that it affects.
