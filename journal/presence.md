# Presence and messages

## Problem

A program could not tell that a player had left, so games sent heartbeats as inputs. Chat had to be written to records, which are checkpointed.
A forfeit pays, so an executor that is cut from its clients must not report them as gone.

## Design

Each slot is connected, disconnected or undecided. A promoted standby and a successor start with every slot undecided, and each reader keeps its last view of such a slot.
So the executor's own state is neither replicated nor checkpointed. Only the program's view is, as one bit per slot, and the handlers run for each difference between the two.

A message takes the path of an update: the same gate, window and queue, with one encoding for all receivers.

## Options

| Option | Result |
|---|---|
| Disconnect when the connection closes | A proxy that restarts closes all of them, and a failover closes those of the old primary. So a closed connection is silence, and only a release, a reset and a token's end are immediate. |
| A timeout of 6 s while no client of the match is heard | It gave the reports of an unreachable executor time, and missed the design's 5 s. |
| One timeout of 4.5 s, and nothing else | By its timers, an idle client that is cut in one direction reports 5.75 s after its last request, and an owner's report takes a block more. Reporting sooner would revoke sooner. So a client first reports the *stall*, within 2.75 s and without a write. That only restarts the silence of a match of which no player is heard. |
| No timeout while the executor hears no client | The last player of an idle executor would stay connected. A connection that closes alone, with no other within 500 ms, therefore counts. |
| A sequence for every change | Each reconnect of a program without handlers would be an update for all subscribers. A change without writes is a log entry and a field of the checkpoint, which may have no transaction. A module that neither exports the handler nor imports the view gets neither. |
| Queue messages in the handle | A repetition after a reconnect breaks at most once, and stale chat is useless. So a message can pass transactions that wait in the handle. |
| Drop messages to a slow receiver | Rejected at first, in favor of the sender's rates. Those let one player [flood another](bugs/bug-329-messages-starve-slower-player.md), so the excess is dropped now. |

## Measured

The host had a load average of 40 to 100 on 32 cores. `measure_engine MATCHES PATCHES SUBSCRIBERS` with and without `--messages` gives the engine's processor time for a transaction with its update, and for a message of the same bytes.
These are medians of five alternating runs on `5dacfcfb`, without checkpoints and sockets:

| Patches of 12 bytes | Subscribers | Update, µs | Message, µs | Ratio |
|---|---|---|---|---|
| 1 | 1 | 0.24 | 0.13 | 0.57 |
| 1 | 4 | 0.37 | 0.23 | 0.64 |
| 1 | 32 | 1.61 | 1.31 | 0.82 |
| 50 | 4 | 6.4 | 1.0 | 0.16 |
| 50 | 32 | 17.3 | 13.4 | 0.77 |

`program-players` with 600 matches and 500 reads a second for 15 s used 0.55 to 0.65 executor cores before `8ed1a7d1` (median 0.60), and 0.57 to 0.64 with it (0.61), in five alternating runs each.
The load made their latencies invalid.

## Injected bugs

The simulator detects the five `message-*` patches and six of the nine `presence-*` ones within 90 seeds.
It misses `presence-timeout-without-clients`, `presence-silence-not-restarted` and `presence-report-ignored` in 100 seeds of partitions, probably because its clients always report a partition, so that the remaining guards cover each.
The engine's tests detect those three, and the simulator detects `presence-partition-counts`, which removes all guards.
