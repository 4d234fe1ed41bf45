# Comparing the voters' results before publishing them

Under `a5ade5c` a cache in the block builder made the leader compute another state than its followers. The leader confirmed a payout that existed nowhere
else, `status` called every node safe to restart, and the first transaction that depended on the difference made all four followers exit, also after a restart.
Each node had a state hash, and nothing compared them. Fixing that cache does not prevent the next such bug.

## What is compared

| Option | Result |
|---|---|
| The state hash alone | Misses a wrong feed event, which an executor acts on and the state does not keep. |
| A second digest per block, of receipts and feed events | A node that starts from a snapshot lacks it for that height, and could not write the next block. Each height needs its own comparison. |
| **The state's header keeps a digest of the previous state hash, the receipts and the feed events** | Chosen. The state hash is then the only digest, snapshots carry it, and one comparison confirms all earlier heights. |

## Who compares

| Option | Result |
|---|---|
| Only the next block, by its parent hash | A result would be published 400 ms later, and the leader would build on a state that nobody had confirmed. Kept for replays and lagging nodes. |
| Every voter tells every other | One hop less, but 20 messages per block, and replicas would need a second path. |
| **The leader counts, and announces** | Chosen. Followers already told it when they had executed an entry, and it already held the commit until then ([read-latency.md](read-latency.md)). The hash joins that message, and the announcement leaves before the commit notice. |

None of the rejected options was built. Reports name a log position and not a height, so they can precede the commit. They are facts about the log, so a divergent
leader still counts correctly, and a report survives an election. A follower that decodes commits before the seal changes only when it reports.

| `peak-hot` with a window of 25 s | Direct write p99 | Hand-back p99 | Commit lag p99 | Read p99 |
|---|---|---|---|---|
| Before | 573 ms | 508 ms | 3.29 s | 7.3 ms |
| With the comparison | 586 ms | 545 ms | 3.29 s | 5.0 ms |

That is one run of each, on 32 cores that other work shared, so it does not separate 12 ms from noise. The limit was 30 ms. The comparison costs more once two followers take longer to execute a block than the commit's hold of 160 ms.

The first version kept a leader that reached three voters without three equal hashes. In 3 of 32,000 simulator runs its followers reached a further voter that would have decided,
and the chain stalled. Now the leadership rotates each second of a dispute, unless all five have reported.

## The repair

- A peer's restart point is often missing or older than the divergent node's own, and before the upgrade it may be forked itself. So the peer serializes a published state on request.
- That state is the one before its 40 retained blocks, not its latest. A node that started from the latest could not serve a live lease's feed for 16 s. A bug that recurs on the
  same block makes the node diverge again, at most every 5 s, until that block has left the 40.
- The node asks the voters in turn, and not the leader: its log may be the longest of three, and then nobody leads until it is repaired.
- A transaction that fails in a block stores no receipt. With one, an executor's repeated commit would count as included while its feed never said so.

## Old logs

Blocks of versions 2 and 3 record no hash. Holding them until the last is confirmed would keep every state of the log in memory, so they enter a view that serves nobody.
A chain was forked with the released binary (24 reassigned delegations, a paused executor, refused placements), and left running until the leader's snapshot had the fork. After the
upgrade that node reported the divergence and had the others' state 0.1 s later. With its snapshot copied to two followers, the other two were repaired to its state instead.

## The last block before a restart

Only its successor records a block's result, so after every stop of all voters one published result was in no log. Three voters with a new binary could then agree on another, and only clients could tell.

| Option | Result |
|---|---|
| Sync the agreed hash before publishing | Closes the gap. Built later, on three voters: see [bug 96](bugs/bug-96-result-precedes-its-hash.md). |
| Sync it just after publishing, on another thread | Chosen first. The gap shrinks from a block to one sync. A replay with another result is a divergence, so the node reports no digest. |

Its test kills all voters after a block, and injects the same divergence into that block's replay on each. Without the record the chain continued on the wrong state.

## A replica that stayed behind after a paused quorum

The first guess was the leader's removal of a replica that had been silent for 5 s, but a replica without heartbeats polls and is added again. The cause was in the transport. During the pause a
replica opens a connection every 2 s. The resumed voter accepts them all at once, and the one that registered last became the route, and removed it when it closed. The live connection
survived on keepalives, with no route. Losing the bulk route froze the height, and losing the control route stopped default reads. The route is now the connection that last received a frame.
The simulator had only datagrams between ledger nodes, so it now runs that table against the backlog of a paused voter.

## Work before the queue

Validating a module took the builder 4.9 s in the worst known case. A cheaper validator still lets each queued deployment add its 20 ms to a block, and a refused one is not even charged. So the node that
receives a module or a model validates it on one thread, and a relayed one is trusted like its signature. A stored model is decoded on that thread after its block is published, and by its first checkpoint if that comes earlier.
