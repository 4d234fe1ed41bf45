# The encoding of watches

## Problem

A watch of one match got 3,360 B per block for 265 B of changes, and each watcher's block was built and encoded again. A block with a million records was one message, and its node was silent
while it built that, so the SDK moved the watch to a node that started again (bug 53).

## Design

`protocol/src/watch.rs` has the parts. The SDK turns them back into the same `WatchBlock`, so no API changed.

- **A checkpoint is a delta** in the [encoding of updates](update-encoding.md), if nothing else happens to the delegation in that block, no changed record has a held credit, and the viewer may read all records.
  Any other block is whole, and ends the deltas. The random histories of `ledger-state` compare every delta with its whole block.
- **A snapshot is sent once it would have paid for itself.** Always sending one costs 512 kB for a large match that changes one record, and again after each join.
- **The node keeps no copy per watcher.** A watch has a tag: the sequence, and a hash of the rest of the delegation's description, whose group can change without a report.
- **A changed description is sent alone.** At first it cost a snapshot. With standbys and a killed executor, a watcher of recorded matches got 980 B/s, and gets 707. Keeping the snapshot only across checkpoints gave 786, since a promotion has a block of its own.
- **Parts** have 4,096 keys or 512 KiB of values. Equal watches share the first part and the sorted keys, and encode the rest themselves. Sharing all parts would hold the whole block in memory.

Hidden records were left out of the deltas: stable indexes would show how many there are, and indexes of the visible ones shift.

## The client was the rest

With parts, one of the case's four processes still got `gap`: TypeScript took 5 s to convert each of its three blocks, and read nothing meanwhile. For 300,000 records, on a host with a load of 60:

| | Processor time |
|---|---|
| Before | 1.6 s, of which 0.9 s were garbage collections and the growth of the WebAssembly heap in steps of 64 KiB |
| One allocation first, no copies of the tree, and columns that end after their last set item | 0.65 s |

A client that cannot convert a block within the 40 retained ones still gets `gap`. `followChanges` has no such limit.
