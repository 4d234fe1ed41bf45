# The data model and the wire format

The simulator, the scheduler and both SDKs depend on these choices, so they were made before any server.

## One encoding of operations, indexed by key list

A tick is 50 patches, and one executor core has to apply 20 million of them per second: 50 ns each,
sockets included. Operations therefore name records by their index in a key list. A 12-byte patch takes
16 bytes. A direct write carries its own key list and the same operation bytes, so the ledger, the
executor and a subscriber's mirror all run `Transition::apply_operations`.

## Differences instead of dirty tracking

The executor could mark dirty bytes while it applies, or compare with the committed copy when it encodes.
Comparing was chosen: the apply path stays a copy, a checkpoint that never reaches a block needs no undo,
and bytes that return to their old value cost nothing. The price is a second copy of each delegation.

## Shapes

The capacity model says that 3 bytes of header per record miss the `peak-hot` limit. A delta therefore sends
each set of changed offsets (a shape) once, and groups consecutive records that use it. Bytes beyond the
changed ones, for 50 records of 64 bytes (`crates/protocol/tests/delta.rs` holds these bounds):

| Change | Overhead per checkpoint |
|---|---|
| 12 bytes at one offset | at most 9 |
| Every byte | at most 6 |
| Every other record | at most 14 |
| Three interleaved layouts | 64.5 measured |

A wrong guess: I expected 62 for the last row (50 group headers, 3 shapes, the selection). A random byte
equals the old one once in 256 times, so the first record of a layout sometimes defines a shape that is too
narrow, and the next one pays for another.

## Fencing across successors

Slot epochs alone do not order holders across a revert: an old game server that never saw its fence would
reopen the successor and displace the new one. Each holder therefore has a rank, the (delegation, epoch) of its
explicit open. Checkpoints carry it, successors inherit it, and an automatic open loses to a greater rank.

## Refusals

A refusal by the leader is only final for the copy that it answers, because an earlier copy may still be on its
way to a later leader. An SDK that has an unanswered copy waits for the receipt or for `valid_until_height`.
This is why transactions are valid for seconds, not minutes.

## No ledger watch per handle

The first plan had each handle watch its delegation. With 40,000 handles that is work in every block for
an event that is rare. The SDKs instead poll the ledger in batches, and only while an executor is silent,
disconnected or suspended. A read at `MinHeight(h + 1)` makes that a long poll.
