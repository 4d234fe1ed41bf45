# Consensus and the restart rules

Raft assumes that a disk never forgets. Here up to two voters may return with an empty or an old one, under
their old identity, and cannot tell. raft-rs has no answer to that: an empty node grants votes, and panics
on a heartbeat whose commit index is beyond its log.

## The rules

A node starts without a part in Raft, and polls its peers until it has a term and a minimum log position.

- **A peer leads.** The leader appends a barrier after the poll arrives, and answers once three voters other
  than the node, itself included, have synced it. At most one other voter then lacks the barrier, so the
  node's forgotten votes and acknowledgements cannot complete a quorum for anything that lacks it.
- **None leads.** All four peers answer two consecutive rounds from the same processes. The node takes the
  greatest term plus one, votes for itself in it, and takes the greatest position. The second round starts
  after the first ends, so no peer lost its disk between the answers that count.

Below its minimum the node does not campaign, and ignores candidates that are behind it. The minimum may
name an unsynced entry that a crash then removes everywhere, so a node without a leader keeps polling and
replaces it (`minimum_that_a_crash_removed_is_replaced`).

The alternative, a new node ID through a membership change, needs a quorum to make the change, and an
operator who knows that a disk is old. It was not built.

Each rule is shown to matter by an injected bug (see `simulator.md`): a vote below the minimum, two answers instead
of four, a barrier without a quorum, and a single round.

## Process IDs instead of dropped connections

The first plan had the leader drop a restarted node's old connections. That puts a safety rule in the
driver, where the simulator does not run it. Every message now carries its sender's process ID and the one
that the sender last saw from the receiver.

- A new sender ID resets the leader's progress for that peer. A late message of the old process resets it
  again, which costs one probe.
- A heartbeat for another process loses its commit index, the one field that trusts the leader's idea of the
  follower's log. Votes, poll answers and read answers for another process are dropped.
- The process ID is also the barrier's nonce. A barrier per poll would append ten entries a second while a
  slow disk syncs the first.

## ReadIndex outside raft-rs

This was decided from the library's source, and its own ReadIndex was not measured. It confirms a read with a
round of heartbeats, and each heartbeat response also resumes a paused probe and frees a slot of the append
window. At a thousand read rounds a second, a follower that is catching up would be sent its 3.2 MB entry once
per round. It is also unsafe under a duplicated request. So the leader numbers its own rounds
(`reads.rs`), which touch no replication state and never wait for a sync. Requests and rounds are at least
1 ms apart, and any number may be in flight, so a long round trip is not paid twice. For the same reason an
ordinary heartbeat response repeats an append only after 300 ms.

## Smaller decisions

- **`Raft` without `RawNode`.** `RawNode` yields an entry only once it is committed and synced locally. The
  sequencer executes on receipt, and a follower with a slow disk should publish what three others synced.
- **Replicas are learners that only the leader knows.** A learner never counts toward a quorum, so nodes need
  not agree on them. A replica's poll adds it, and 5 s of silence removes it. Subscribing to committed
  entries would have been as simple, but a replica could then start to execute a block only after its commit,
  and every read in that time would wait.
- **Election timeouts differ by construction:** 0.8, 0.9, 1.0, 1.1 and 1.2 s, rotated by term. With random
  ones, a split vote doubles the time. A voter whose application is more than 8 entries behind does not
  campaign, because it could build no block. At first that counted only the entries beyond the 16 MiB delivery window, so with small
  blocks a voter could win while it was loading a snapshot.
- **Genesis is index 0.** The voters are fixed, so no entry or snapshot has to hold the membership, and a
  first start writes no copy of the import.
- **A failed transfer ends the term.** The application gets `Leading` at most once per term, so a proposal
  that was built before the transfer cannot be appended after it.
- **`--unsafe-poll-answers` is off by default.** With one or two machines gone for good and no leader, the four
  answers never come, and the flag is the only way to continue without a restore. It is safe only if no answering
  disk is old, which no node can check: the injected bug `two-poll-answers` (`simulator.md`) is the flag without that
  condition, and it loses committed entries.

## Peers compare their genesis

A wiped node with an edited genesis file and the same chain ID replayed its peers' log onto another state, and kept running. The peer handshake
now carries the hash in `first-state-hash`, so no message passes between two such nodes. A node exits once three voters differ from it.

- A hash of the genesis file would be cheaper, but misses an edit on all nodes after their first snapshots, which a later wipe turns into two states.
- A hash in each block would also detect other divergence, but is a new disk format that older nodes cannot execute.
- The old handshake refuses extra bytes, so this is version 2. An old node answers before it closes, and the new one then connects with version 1, unchecked.
- A data directory with a snapshot and no recorded hash loads the genesis once, before the snapshot. If that fails, the node warns and sends no hash.
