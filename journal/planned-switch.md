# Planned switches

A drain paused a protected match for 0.99 s, twice as long as a crash did. The match stopped at its last snapshot, waited for the block with that checkpoint, was
read from the ledger by its successor, and then had no standby until it was copied. The standby had the whole state all along.

## Options

| Option | Pause | Protection |
|---|---|---|
| A move through a final checkpoint | 0.99 s, measured | Lost until the successor is copied |
| A promotion on request | Up to a block and its commit, since the standby stops acknowledging before it asks | Lost until the group is copied |
| **A switch:** both continue until the ledger has exchanged their roles | A round trip between them, and the clients' opens | Kept |

## Decisions

| Question | Chosen | Other option |
|---|---|---|
| How does the new primary reach the old one? | It opens that stream before it submits `Switch`. The proof is one that the old primary signed for itself, so no query is needed. | Connecting afterwards puts TCP, TLS and a ledger read into the pause, and finds out too late that the direction is blocked. |
| What does the new primary do until the marker? | Its feed waits at the event, for at most 250 ms. It tells the old primary, whose own feed may be later. | Continuing the feed needs a third state of a delegation, for every event that can name one. |
| And without the marker? | It takes over as in a promotion, with a stream that never acknowledges, so its outputs wait for the detachment. | Serving at once loses transactions if the old primary is promoted again. |
| Who tells the clients? | The old primary, after the last acknowledgements. A notice a block earlier lets them connect. | The new primary's announcement overtakes those acknowledgements, and a call would lose its reply. |
| How does the draining executor then stop being the standby? | A second stream copies to a candidate, and `Attach` replaces the standby. Outputs wait for both meanwhile. | `Detach`, copy and `Attach` leave every drained group unprotected for about three blocks. |
| And if that candidate fails? | `Attach` of the present standby ends the epoch. | `Detach` would drop a healthy standby. Without a new epoch, the candidate never discards its replica. |

## The model

The explicit-state model behind `standby.md` was extended by the switch, the marker, the notice and the replacement. The stream after a switch carries only new
entries, which are appended to what the old primary kept. A new invariant says that the ledger's standby has every released entry at all times. Any executor may
stop at any step, and any lease may expire. The epoch that cancels a replacement is not in the model; the simulator and scripted tests cover it.

| Entries, epochs, checkpoints, expiries | States | Result |
|---|---|---|
| 1, 3, 0, 1 | 30.1 million | No violation |
| 1, 2, 1, 2 | 17.1 million | No violation |
| 2, 2, 0, 2 | 25.9 million | No violation |

| Rule | Shortest violation without it |
|---|---|
| The stream in return starts only after the marker. | The old primary has an entry more, and its replica differs. |
| Without the marker, outputs wait for the detachment. | The standby lacks an acknowledged entry. |
| The old primary keeps its state when the notice precedes its feed. | The same |
| During a replacement, outputs wait for the old standby and for the candidate, which has caught up. | The same, for each of the three parts |
| **A standby that has submitted `Switch` accepts no later stream until its feed has left the epoch.** | The first draft lacked this rule. The old primary takes the group back and offers a new stream, which replaces the replica that the late feed then promotes. |

**A rule that is not needed:** that a standby acknowledges only within its own self-fence. The three runs above are without it. The old primary stops when it reads the
switch, and until then its renewals name an earlier height, so its own fence precedes the deadline of any later revoke. The model first reported a violation here, because it
fenced only executors with an unread revocation, and not those with an unread earlier event.

## Result

The busiest of 8 executors was drained at the peak of 40,000 matches, on one machine, once. Of the 11,355 matches with a role there, the median paused 8 ms, 99% at most
61 ms, and the worst **72 ms**, clients included. A kill in the same run paused them for up to 0.49 s, and dropping all packets to an executor for up to 0.72 s.

Later runs had up to 109 ms. In a profile of a switch of 2,670 members, which paused 86 ms, the old primary took 10 ms to give them up and the new one 10 ms to start them.
For the next 50 ms, its clients' opens shared the core with the loading of the committed states and the copy to the next standby. No client waits for those two, so they now start
60 us per member later. Three drains at the peak then paused a match for at most **65 ms**, in one run. The two deferrals were not measured separately. Smaller groups would
shorten the pause further, but each has its own stream.
