# Bulk state on an executor's link

## The problem

A feed block carried the whole state of its grants, and the next height waited behind it. A commit of up to 1 MiB stood in front of the next renewal
in the same way. So any transfer that took more than about 4.8 s cost the lease. Sooner than that, the executor took the silence for a dead voter,
reconnected, and received the same block again from its start.

Through a proxy with limited bandwidth, the released build lost the healthy target's lease in each of the five cases that were tried: a drain of 20,000
ordinary matches or of 300 of 512 KiB at 100 Mbit/s and at 1 Gbit/s, and a burst of 2,000 of 512 KiB without a limit. One 512 KiB checkpoint at 0.5 Mbit/s
rolled back too.

## Options

Only the chosen ones were built.

| Option | Verdict |
|---|---|
| Limit the grants per block to a fixed size | Some link is always slower, and a fast one idles. |
| A second connection for bulk data | It needs driver code that the simulator does not run, and TCP still fills the bottleneck's buffer. |
| The ledger pushes state in chunks between blocks | The ledger sees only its socket buffer, which holds 4 MB: 3 s at 10 Mbit/s. |
| The executor requests ranges, within a window that follows the measured delay | Chosen. It bounds the delay wherever the queue is. |
| Keep each grant with its block for 40 blocks | Not needed. Until its executor commits, a delegation's row is its grant, on every node. |

The same window carries commits in parts, which renewals overtake. Its target delay is 100 ms downward, so that a credit still makes its deadline, and one
block upward, so that a block's commits leave without waiting for an answer. It persists between blocks for the same reason. A link that suddenly becomes
slow would then hold 4 MB, so a backlog older than 1.6 s replaces the connection.

Three things followed from a slow upload, and each would have cost the lease or other executors' budget:

- A commit was valid for 4 blocks. It now lasts for twice its estimated upload time more.
- Three expired commits in a row made the executor give up its lease. An upload that progresses no longer counts.
- The executor's checkpoints are the oldest, so it would take the credits and not use them. It now reports only what its link can carry.

## Pacing

The window alone prevents reverts, but a drain would still pause every match until the last byte has arrived. Each commit therefore names a cumulative
intake limit, and placement stops there. A draining executor is told what the others can take, and serves the rest of its matches meanwhile. Pacing
through credits was not possible: the final checkpoint of an idle 512 KiB match costs 1/64 of a write.

A move is never refused for pacing, because its match has already stopped. After 20 s a drain moves everything, since a pause is better than
the `SIGKILL` of a service manager.

## Small and large checkpoints

Served by age alone, a 1-byte checkpoint waits for a whole round of large ones.

| Option | Calculated effect |
|---|---|
| Divide the age by the size | At the peak's lag of 3 s, a 512 KiB checkpoint would wait 390 s. |
| Half of the budget by age, and half by age over size | Up to twice the p99 lag for any mix of sizes |
| Two lines, served by age, except that small checkpoints get half if they need it | Chosen. Nothing changes until large ones take over half of the budget. |

Beside 1,000 delegations that had grown from nothing to 512 KiB, a round of 65 s, two small matches committed and finished one after the other in 6 blocks.

## Results

`docs/internals/scheduling.md` has the 21 full-size cases, none of which reverted anything. A drain through a `tbf` queue of 500 ms in a network namespace, instead
of the proxy, gave the same times: 8.8 s and 3.6 s for 20,000 matches at 100 Mbit/s and 1 Gbit/s, and 14.4 s and 4.5 s for 300 of 512 KiB. The queue dropped
no packet. 157 MB take 12.6 s at 100 Mbit/s, so the window keeps a slow link nearly full. Without a limit, the intake of at most 64 MiB per renewal is what
bounds a burst, at about 60 MB/s per executor.

## What the simulator found afterwards

All three at 8 kB/s, in about one run of a thousand. None showed until a slow link also started a burst and lasted longer than a lease.

- A change of voter restarted the window at its initial size, while the old connection kept sending its backlog. The window now stays small, and the old
  connection is reset.
- The smallest window, 8 KiB, delayed blocks by a second, which is longer than the feed's timeout. The executor changed voters until its lease expired. It is now 2 KiB.
- A renewal carries up to a write of checkpoints, and bypassed the window. It is now empty on a congested link, and one that was filled earlier is queued.

**A wrong guess.** I expected that removing the window would bring the original fault back in the simulator. It did not in 600 runs: after each
reconnect the feed's blocks arrive before the first range, so the lease survives even then. The injected bugs therefore make a block wait for its grants, and
a renewal for the commits before it.
