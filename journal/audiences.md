# Measuring audiences

## Problem

No scenario had subscribed players, spectators or watchers, so their bytes, delays and copies were neither measured nor checked.

## Design

Every receiver keeps its own copy, and reports a digest of it after each update.

| Question | Choice | Rejected |
|---|---|---|
| When is a copy compared? | 4 s after its sequence has committed, in one pass over the lineage's log | At once, as a read is. A copy precedes the acks that order five writers, and each would recompute its state from a checkpoint. |
| How does a spectator in another process know the model and a tick's time? | It does not. Both sides put them into their partial reports, by delegation and sequence, and the merge compares them. | A record with the time in each tick changes the bytes that are measured. |
| How does it find its match? | In a ledger record per rank, which the match's shard replaces when the match ends | Names that follow from the seed, which a revert changes |
| Where do spectators and watchers run? | On their own threads | On the generators, whose scheduling delay may be 2 ms. One tick is a burst of thousands of reads. |

The price is that a rolled-back state is never compared. Each spectator signs its own token, since equal tokens would share the check of their signature.
A flipped bit in every 97th update of an executor, or in every 7th checkpoint of a watch, fails the run for each of the three kinds.

## Results

These are single runs on recorded SMAX matches, on a shared host with a load of 25 to 170. No copy was wrong or unchecked.

| Run | Result |
|---|---|
| `players`, whole | 0.72 cores for each 620 matches, 2,441 B/s, and a p99 delivery of 108 ms. The p99 ack is 20 ms: 1.2 to 58 ms by second, with a median ack of 0.9 ms. |
| `spectators` with 500 matches and 5,000 spectators, for 30 s | A p99 delivery of 48 ms, a pause of 0.34 s, 2,430 B/s, 0.74 relay cores, and 745 B/s per watcher |
| `tournament-final` with 12,000 spectators, in two shards on two relays | A p99 delivery of 38 ms, and 1,647 B/s |
| 10,000 watchers of 1,000 matches on one node | 18.6 µs of its watch threads per message, 678 B/s, and 890 MB of memory |

- Half of an executor's time in `players` is in `send`. It sends 1.28 packets per transaction: the five players tick at the same moment, so an interval of one period ends just as the next input arrives.
  Waiting longer would save about a tenth, but `updateIntervalMs` is an upper bound.
- The busiest match decides `spectator_bytes_per_s`. The eight recorded matches change 107 to 187 bytes in 62 to 89 ranges per tick, and each range costs a byte. Another run had 2,783 B/s.

## A node's descriptors

Each listener had a third of them, and one third was for a connection to the leader that no longer exists. Halves would give 8,900 under a limit of 20,000.
Now each listener owns a quarter and they share the rest. A listener that finds no shared descriptor is full, and evicts from its busiest host as before, so executors still get in.
