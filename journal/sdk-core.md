# One SDK core, and what it does about bad links

## The problem

Both SDKs revoked an executor that renewed its lease but was silent to them for 3 s, and silence meant "no whole answer". Four
failures had that one cause:

- With 100,000 matches on a congested network, revokes and resumes took 30% of the write budget, and 3,081 healthy matches were
  rolled back. Each timeout closed a connection, whose successor repeated the snapshots and the backlog.
- A 448 KiB snapshot on a 768 kbit/s link takes 5 s. Its connection was closed after 2.5 s, every time.
- A silently dropped connection led to a revoke in TypeScript, although a new one worked.
- A second process without a route revoked the match that the first one was playing.

## Who decides that a match is unreachable

A client cannot know whether others are being served, and an executor cannot know whether anybody wants to be.

| Option | Why not |
|---|---|
| The executor alone hands back what has no writer | A delegation from the command line has none, and neither has one whose server is restarting. |
| The client revokes, and the executor vetoes | A veto that is late under overload reverts a healthy match, and each veto costs writes exactly when they are scarce. |
| The client reports, and the executor sends a final checkpoint | No deadline. 300 delegations of 512 KiB need 37,500 writes, or 19 s, which breaks the 15 s bound. |
| **The client reports, and the executor revokes** | Chosen. The report has no state on the ledger. The revoke reuses the deadline that exists. |

The price is one more ledger round trip and a longer silence: 4 s on the executor, where the client alone waited 3 s.

The first rule counted any bytes from a writer as contact. Over a path that works in one direction, the client's handshakes and
opens arrive forever, so nothing would be handed back. Contact now counts only after a `Ping`, which a client sends only in
response to input. For the same reason a client stops sending on a stalled connection.

Probing the writers on demand would save the idle ping. But the probe would wait behind the very download that makes a slow
writer look absent. A busy connection sends no ping, so the cost is one packet per second for an idle one.

## Replacing a connection

Closing on a timeout is right for a dropped connection and wrong for a congested one, and from one side they look alike. Longer
timeouts only move the line. The client therefore opens a second connection beside the stalled one, and keeps whichever works
first. The simulator's `no-probe-connection` bug shows what happens without it.

A heartbeat carries the count of bytes that the executor has read. Without it, a 5 s upload cannot be told from a connection that
delivers only in one direction.

A timeout does not restart when bytes arrive, but stands still during a download. Restarting would let a busy, fast connection, on
which some frame is always incomplete, postpone every timeout forever.

The window of a backlog used to double every 200 ms whatever happened, so an overloaded executor received everything within
2 s anyway. It now doubles only after an acknowledgement.

## The handle

It had 37 fields, 12 of them booleans, in five files. It now has 12, in two. Its state is a `Phase`, which contains the `Channel`
while the delegation is active, with an `Admission` and an `Intent`. The three meanings of `retry_at` became `Channel::Closed`,
`Flow::Paused` and `Flow::Paced`.

The multi-step calls, such as attaching by name, stayed in the async API instead of becoming state machines in the core. The C ABI
drives those futures, so they are still written once.

## Where the two SDKs differed

| | Now | Why |
|---|---|---|
| Attaching by a number that has a successor | Follows it | A number that was stored before a drain keeps working. `attach_exactly` is for the command line. |
| A token's holder while the delegation is resumable | Waits | The owner usually resumes within a block, and a player can do nothing with the error. |
| Waiting for a revoke | Times out | The revoke continues, and the caller can tell its user. |
| Waiting until keys are writable | A timeout is a parameter | A marketplace waits for a whole match. |
| A named executor | A `Placement` says whether it is required | Each SDK's short form keeps its documented meaning. Changing either would break programs for no gain. |

## A deferred open looked like a stall

An executor that is still loading a delegation answers its `Open` late. Its first heartbeat already counted the bytes of that `Open`,
so no later one showed progress, and the client replaced a healthy connection every 1.4 s. A client now pings after two equal counts.
It does not ping after the first heartbeat: on a path that drops only large packets, that would count as contact on every reconnect.

## Learning of a failover

| Option | Why not |
|---|---|
| Poll the ledger when the primary is late | A threshold of 150 ms would keep every distant player connected to the ledger, and 25,000 of them would connect at once. |
| Each handle sends a speculative `Open` to the standby, and retries | 5,000 opens per hiccup and group, and two channels per handle. |
| A standing connection to the standby | It doubles the connections and heartbeats of players. |
| **One `AwaitPromotion` per connection and group, when the primary is late** | Chosen. The lateness decides nothing, and ends before the standby's own 250 ms. |

The first version counted an unconfirmed ping as lateness. A ping is confirmed only by the next heartbeat, so every idle client connected to
its standby. Only transactions and reads count now.

## A client that cannot reach the leader

Two fault runs took 16.7 and 19.7 s until the records were usable. In both, the clients were cut off from the leader alone, and
could submit nothing. The HTTP API already forwarded, over a new connection per request, which the simulator could not cover.

Messages between nodes may be duplicated and delayed, so a relayed refusal could be followed by a copy that succeeds. Treating every relayed
copy as unanswered would be safe, but would delay each refusal until the transaction's validity ends. Instead a relayed request names one term,
and that term's leader executes it once and repeats its response. The HTTP API now uses this too.

A client relays only after the other nodes have shown two more blocks. Otherwise it would relay to a dead leader during each election, and
create the doubt that it avoids by waiting for a handshake.
