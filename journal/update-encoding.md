# The encoding of updates

## Problem

A subscriber got each write set as it was. A recorded tick of SMAX puts 51 records in 1,707 B, of which 118 B differ. Each of five players' transactions also cost five writes to sockets,
1,000 observers delayed every other match's acknowledgements, and TypeScript spent most of an update on a value tree with every key as text.

## Format

`protocol/src/update` has it. A record costs its changed bytes, and one byte for each range of up to 4 bytes. Records with the same ranges share them.

| Option | Why not |
|---|---|
| The checkpoints' delta | It compares whole sets, has no versions for unchanged writes, and its shapes do not repay themselves in a player's ten records. A value that changes its length is sent whole. |
| Differences or a model over the old values | Filters, the tail and recordings would need the values at every position. |
| One delta for all transactions of an interval | A subscriber would no longer get every update. |
| The undo log as the source of the old values | Key changes and additions take other paths. A copy of the records, only while there are subscribers, has one. |

A value that changes its length keeps its head and tail, which matters for JSON. IDs advance by a stride that persists, because a player often writes every fifth record.

## The tail

The executor appends each encoded update to one of two segments of 8 kB, and copies it from there to each subscriber. A standby encodes the entries that it replays, only for delegations that have a tail.
The missed updates travel in `Opened`, beside the snapshot. That costs a snapshot per reconnect, but the handle's first event and its recovery need one anyway.

A position does not continue on a successor. Its first state can differ from its predecessor's last at the same sequence, and a delta would then give wrong values without an error.

## Results

`node bench/updates.js 300 8`, before and after at the same time, on a host with a load of 90: 120 and 50 µs per update. The values are one buffer on the C ABI, and each is still copied
into an array of its own, because applications pass a value's `buffer` to other views.
