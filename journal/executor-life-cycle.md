# A delegation's life cycle on its executor

## The problem

Six parts each held a piece of a delegation, and three functions each removed some of the pieces. The symptoms looked unrelated:

| Symptom | Cause |
|---|---|
| After `add-keys` and a failover, the former primary never drained. | The hand-over cancelled the loads of grants, and not of additions. |
| 200 matches with 200 programs paused for 12 s in a failover. | A replica counted no reference to its module, so only the 64 cached ones stayed compiled. |
| A compilation outlived its match and its program. | The cache also kept modules that were not compiled yet. |
| A 15 s tick came after 7 s. | The standby inferred the timer from the arrival of ticks, and a new standby had seen none. |
| A full quota, a full executor or a failed `mmap` ended matches for good. | Every error but two counted as the program's. |

Reading for other instances found three more. The feed could announce an addition after the standby had reported its promotion, which started
the same endless load. A late tick shifted the standby's schedule by its lateness. Released keys count toward a delegation's limits until the
ledger unlocks them, so a slow ledger could end a match with `too_large`.

## Decisions

**One removal, by number, in any state.** The map from loading delegations to groups is gone, since the load's notice names the group.
Timers and checkpoints in flight name an incarnation, which a removal invalidates. Before, each hand-over searched the commits, because a
delegation can return under its number and at its index.

**Users own modules.** A match or a replica holds an `Rc`. The table, the reads and the retries hold weak references, and the module holds the
guard of its compilation. Adding a second counter for replicas would have been less work, and would have kept the five places that had to
decrement it. Only compiled modules enter the cache.

**A list of the program's faults, not of the excuses.** A new kind of error then skips ticks and shows in the delegation's view, instead of
ending matches.

**A promotion raises the capacity.** Excusing the error was not enough: two executors at 60% become one at 120%, where no match could grow by more
than 4 KiB until a sixth of them had ended. The replicas had occupied that memory already, so their size now extends the limit.

**A candidate waits for its compilations, for at most 20 s.** Attaching at once is safer for the data, since a promoted standby that cannot run
a program only moves the match. But "protected" would then not mean a pause under 1 s. The timeout exists because groups mix owners. For the
same reason a module that is itself at fault does not count against the standby.

**The timer travels explicitly.**

| Option | Why not |
|---|---|
| Copy the time of the last tick with the member | Late and rejected ticks still shift the schedule. |
| One anchor, and the primary's clock in heartbeats | The two clocks may drift by 1%, and the numbering needs its own record. |
| A record after each tick (chosen) | About 15 bytes per tick on the stream. |

A successor gets the next due time from the checkpoint, in the ledger's time: 400 ms per height, plus the time since that block arrived. Storing
the remainder of the period was simpler, but would delay the tick by the whole outage. Periods of up to a block omit it, so their checkpoints did not grow.

**A tick's error travels in checkpoints,** because the delegation's view comes from the ledger. A checkpoint may therefore have no transaction.
A match causes at most one such checkpoint in 5 s, and none while the text stays the same.

## Fixing a live match

A failed program used to abandon its match, so a second of exceeding the fuel lost it for good. It is now resumable, like a revoked one, which needed no
new state: the message is the row's `program_error`. Logged blocks of the previous release still abandon. A resume that names another program fails if a
successor without it exists, since the usual idempotent answer would report a fix that did not happen.

A call's fuel could have travelled with each acknowledgement. That costs every call bytes, and shows nothing of ticks, which are what exceeds the limit.
`program run` instead runs any module on a match's checkpoint, so it also tries a fix before it is deployed. `TestMatch` runs native code, and cannot count fuel.

The fault counters are per program hash, and are kept for an hour, because the failure of a program's last match unloads its module before the next scrape.

## Hosts that cannot run a program

A match that its host cannot run moved to the next executor of its affinity order. Two such hosts could pass it back and forth, every 2 s or so,
although a third could run it. A successor now avoids the last 16 leases on which its program failed in a row. Taking the leases in a fixed cycle needs no state,
but either leaves the region at once or never.
