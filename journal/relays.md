# Relays

## Problem

An executor refused the 1,025th observer, and one delivery costs about 10 µs of kernel time, so 100,000 spectators need ten cores that no executor has.
Each observer also read the ledger at every change of its delegation.

## Design

| Question | Choice | Rejected |
|---|---|---|
| What a relay speaks | Its own messages, which are the events of one handle. The spectator's handle only removes repetitions. | The executor's protocol. Its client resolves every end and rollback on the ledger, and its channel IDs make each spectator's bytes differ. |
| Its rights | It subscribes with the longest-lived token of its spectators, and renews that. | A principal that reads everything. It needs a key, a new permission and a rule in the executor, and a stolen one shows every match. |
| Threads | One hub, and a shard per core that only copies bytes and verifies signatures | A subscription and a copy per core: 7 relays of 32 cores would be 224 observers. |
| The owners' keys | One linearizable query of all principals per block. An unknown signer waits for the next one. | A query per token |
| A slow spectator | The shard appends `Interrupted`, and the client observes again from its own position. | A position per connection, which every delivery would update |
| A rollback that the relay did not follow | It reads the end and the kept state once per delegation. | Sending such spectators to the ledger, which is all of them after a zone's loss |
| No relay answers | The open fails, or the handle keeps trying. | The executor as a fallback. Its players would pay for the relays' outage. |

A relay is a client of the other nodes, and that protocol only grows. So `upgrade status` lists it, but it does not block `upgrade finalize`.

## What the seeded test found

`crates/relay/tests/seeded_faults` runs two relays and eight client cores against a model of the ledger and the executor. Five tests on real processes had passed before it.

1. The hub closed each spectator at the outcome. One that its shard had just interrupted got `Finished` without the last updates or a notice. The outcome is now a broadcast.
2. A spectator that had been rolled back moved to a relay that was behind, and was opened on the reverted delegation again. `Observe` now names the least delegation.
3. The backlog was checked between broadcasts, and a hub that had been paused made one broadcast of 400 kB. Broadcasts are now cut at 16 kB.

1,500 seeds pass, with 5.5 million updates, 92,000 gaps and 33,000 rollbacks. The three injected bugs `relay-*` fail seeds 0, 0 and 88.

The operations drill found a fourth: a relay asked its voters for their host names, and so got their public certificates, which it does not trust. It now asks for their identities, as an executor does.

## Freshness

An independent test found three stalls (343 to 345). Each came from a state in which the hub had no timeout, or one of 15 s. One rule replaces them: a relay keeps a lineage's spectators only while it can show that no other relay has more.

| The relay's handle | What shows that | Otherwise |
|---|---|---|
| Has an open channel | The executor's heartbeats | After 1.25 s it is in the next row. |
| Does not reach its lease | The ledger shows no renewal since. | The spectators are refused after 1.5 s. |
| Waits for the ledger | An answered linearizable query | The same |

Joins and reads are answered only in the first row. The handle outlasts a refusal, so a slow snapshot still arrives.

- **Rejected: a timeout of 1.5 s alone.** It moves spectators about 1 s sooner. But every relay loses a dead executor, so 100,000 spectators would each connect to 7 relays a second until the successor starts. The test counts one connection in 20 s.
- **Rejected: serving public matches without blocks,** as before. Their tokens and their end need the ledger too.
- **Remains.** An outage of the ledger, or of all paths to a live executor, does send the spectators around the relays, at one round a second.

A spectator that changed relays took the next by index, so a rolling restart piled them all onto one. It now takes a random one, and probes its first on a second connection (349).
The probe also starts that relay's copy. Moving at once instead would give each first arrival `updates_dropped`.

## Delayed tokens

| Question | Choice | Rejected |
|---|---|---|
| The token | A variant of `Access`, which every existing check refuses | A field of the observer's token. Each place that ignored it would have been a leak. |
| Who enforces the delay | The archive, on each page. A relay keeps one copy per lineage and delay. | A buffer on the relay. It would need a live token, a clock, and two minutes before a new relay serves. |
| A move or a resume | `Started` and `Opened` with the successor's number | Showing the lineage as one delegation. Its versions would be wrong. |
| A returning spectator's delegation has ended | Only the recording says so. | The lookup that live spectators use. It would report a rollback. |
| The arena's live view | A watch of the public records, without a token | An observer's token, which reads every army. |
| Its replay | The delayed token | A token without a delay, issued at the end. One token cannot be handed out too early. |

In one run of `bench` with 2,000 spectators of 10 matches and a delay of 5 s, on a host with a load of 130, no copy was early, and the p99 delivery was 62 ms beyond the delay. A relay and an executor died, and the longest pause was 0.34 s.

## Cost

`scripts/compare-capacity relay`, with 8,000 spectators at 10 updates a second on loopback, without TLS, on a host with a load of 75:

| The whole relay, µs per update | A bare `send` | Ratio |
|---|---|---|
| 9.8 | 9.3 | 1.05 |
| 9.7 | 9.3 | 1.04 |
| 9.7 | 8.6 | 1.12 |

A notice of a commit waits for the next update, so there are 1.00 writes per update. Sent at once, 2.5 notices a second would make that 1.25.
With 16,384 spectators of a small match a relay had 149 MB resident, 42 MB of which without any, and it refused the next one in 4 ms.
