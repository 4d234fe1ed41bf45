# The load generator and the checker

## Problem

Every figure of the project comes from `leasehold bench`. It must send 20 to 50 million updates a second with a p99 scheduling delay
under 2 ms, verify up to 100,000 reads a second against an independent model, share 32 cores with the cluster, and later run on
hundreds of machines that cannot be told about faults.

## Decisions

**Ticks are a pure function of (seed, match, tick).** The history then holds only numbers, and the checker regenerates the bytes.
On one thread, with 5,000 matches of 50 records and a checkpoint every 33 ticks, generating a tick took 0.28 µs, and checking it
(submit, ack, commit, and advancing the model) 1.43 µs.

**The checker has its own thread per shard.** Its work comes in bursts, because a block commits thousands of checkpoints at once:
the longest single step in the same measurement was 4.6 ms, which alone is over the limit on the scheduling delay.

**A result that the model cannot explain is checked again later.** Answers arrive on different connections, so a read can show a
delegation before its grant, or a checkpoint before its acks. The alternative, delaying every check until all earlier requests have
been answered, would hold 30 s of reads in memory during a ledger outage. Stale reads are never deferred: nothing later can excuse them.

**Players update disjoint records.** With five writers the executor chooses the order, and a fault can lose the acks that reveal it.
With disjoint records a checkpoint depends only on how many transactions of each writer it holds.

**Exclusions are applied at the merge, in local runs too.** A generator sets aside the samples of each interruption, keyed by executor
and start time, and the merge drops only those that a fault explains. Local and distributed runs then differ in one thing: whether an
interruption begins at an announced fault or after 1 s without an ack.

**All matches are handed back before the final comparison.** Every record is then free and has one expected value, on each node.

## What went wrong

All runs were on one 32-core virtual machine that other work shared, at load averages of 20 to 170.

| Symptom | Wrong guess | Cause | Change |
|---|---|---|---|
| Read p99 of 1.1 to 1.3 s at the peak, with a scheduling delay of only 10 to 27 ms | The ledger's reads | The generator's `select!` preferred its timer, which a busy thread always finds ready, so answers waited unread | Every turn serves all three sources. The next `peak-hot` runs had a read p99 within 25 ms of the ack's. |
| Stalls of 200 to 380 ms when matches resumed | A quadratic step in the resume | Page faults, and the replay burst in the SDK. The first touch of a 2 MiB page takes 0.06 ms if the host backs it, and 6 to 13 ms if not. `perf` showed up to 59% of a quarter second in the kernel's page clearing. | The run touches its expected memory first, and the allocator keeps freed memory. Page clearing left the steady-state profile; its effect on the p99 was not measured by itself. |
| A scheduling delay of 67 ms at `nice -20`, with generators 40% busy | The generator | With scheduler autogroups, niceness counts only within a session | None in the product. With the autogroup's priority raised it was 4.7 ms at load 60. |
| `resume_s` of 15.6 s in `fleet`, where no match paused for more than 7.1 s | A lost resume | The fault ended only after all 100 restarts, so a new match on the first restarted executor counted as interrupted since the kill | The fault ends before the restarts. |
| Replayed ticks under a partition that reverted nothing; then 3,558 lost ticks with replay on | A revoke that rolled back | A tick that one fault replays can still be uncommitted at the next. Its lag belongs to the first fault, and its loss (as a sampled match) to the second. | The two are attributed separately. |

## Does it detect anything?

Unit tests make each kind of mistake in an otherwise correct history. On a real cluster, changing the readers to local reads without
ReadIndex made `smoke` fail with 37 stale reads, and deleting the `written` events from a recorded history gave 180 violations.

## False violations from a starved generator

One `faults/outage` run on an overloaded machine was invalid, with the generator 47 s behind, and reported 715 `wrong_read`: reads showed
records as free whose delegation had no end in the model. The final state matched. The checker waited 120 s for the event that explains
such a read, and the SDK's query for a delegation's end shares a connection with the backlog of reads.

With the generator threads starved on purpose, 990 of 7,008 ends reached the checker over 60 s after it had first seen their height, and
41 over 120 s after. That run reported no violation, and the first one kept no history, so the cause was not yet proven.
With free cores the scenario passes, at a `tick_fraction` of 0.977.

No timeout can tell a late explanation from a missing one. Dropping it was not an option either: a deferred check holds back all pruning, so
one real violation would keep the whole history in memory. Now a mismatch that is 120 s old pins only its own records, and is judged when
the run ends. If it is explained by then, the run is invalid. So a history that failed before still does not pass.

`outage` then ran with both generator threads on one core beside busy loops. All runs after the first had `duration_s` 170:

| Busy loops | Scheduling delay p99 | Explained after the timeout | `wrong_read` | `final_state` |
|---|---|---|---|---|
| 6, and a build | 88 s | 43 | 0 | 40 |
| 45 | 206 s | 135 | 0 | 385 |
| 80 | 214 s | 3 | 0 | 60 |
| 160 | 209 s | 1 | 0 | 80 |

Two more runs kept their histories, which proved the cause. The old checker reported 153 and 14 `wrong_read` in them, with the original
message. The new one found 147 and 14 of those reads correct once the delegation's end had arrived.

The other 6 showed the locks of delegations that had no grant in the history, as did the `final_state` examples. Many delegation requests
had no outcome after 180 s, which already fails a run, and some had locked their records. Leaving those records out of the final comparison
was the first fix, and missed the 6 reads. Now the history names them, and a mismatch on one is unjudged, which makes the run invalid.

Three runs with 38 to 45 busy loops then had no violation. All were invalid, with 74 to 88 late explanations and 190 to 256 unjudged results.
