# The simulator

`docs/internals/simulator.md` says what it runs and checks. This is why, and what it found.

## Transactions that mark themselves

A checker needs to know which transactions a state includes. Sequence numbers would tell, but they come from the
code under test. Here each transaction also adds 1 to a two-bit counter of its own, in a record of its match.
A counter that falls is a lost commit, a 2 is a duplicate, and since transfers commute, the counters alone give
every balance and item. One comparison per block thus covers atomicity, single writers and conservation, with no
search over histories.

## Cost

A run has about 167 blocks and 130,000 events. 3,000 runs took 264 s on 6 threads of a busy machine: 0.5 core-seconds
each. Signatures were expected to dominate, and a switch to skip them was planned. They were 13% of the profile, against
23% for executing blocks on six nodes and a flat remainder. That does not justify a way to turn verification off
in production code.

## What it found

| Finding | First seen | Resolution |
|---|---|---|
| An executor that was told to drain while its `Register` was in flight exited at once. The lease was created, received delegations, and expired. | P5, in the first 1,000 runs | The drain waits for the registration. |
| An executor without delegations that is told to drain during a ledger outage exits without telling the ledger, which may then place a delegation on its lease. | P5, 3 of 1,000 runs | Kept: nothing was applied, so no play is lost, and the alternative is to hold up a shutdown for the whole outage. The checker counts that exit as a fault of the executor. |
| Overlapping power losses restarted a voter with its links to the executors still blocked. It won an election, and their leases expired. | P5, 1 of 3,000 and 1 of 50,000 runs after a partial fix | A bug of the fault injector. It also showed that an executor that reached only followers lost its lease: see `renewal-and-progress.md`. |
| The workload closed four delegations in one transaction, where the strict budget allowed three, and repeated the refused request forever. | Liveness, 1 of 50,000 runs | A bug of the workload. The SDK halves its own batches after that refusal. |
| The checker required the ledger to keep the checkpoint of a delegation that had timed out. | P1, 8 of 100 runs | A bug of the checker. |

The first workload never reached a forced revert after a revoke, or a
stale checkpoint: small checkpoints travel in renewals, and a delayed commit is refused for its lease or validity
before its delegation numbers are read. The counters showed it. Large records, lost credits, and old checkpoints in
current commits reach both.

## The three relaxed checks, read against the promises

A separate reading of the checks and the code. No seed was run again.

| Relaxation | Verdict |
|---|---|
| P5 counts a drain's exit as an executor fault | The check was wrong: a process that has exited is not healthy, and it held no delegation, so nothing applied is lost. The exemption is wider than that case: it covers any exit while suspended, and the restarted process for 21 blocks. Delegations placed on the stale lease wait for its expiry. |
| P1 compares a rollback only with a checkpoint that the ledger still has | The check was wrong to require retention, but the skip hides a limit. Both SDKs then report the ledger's current records as the kept state, and a later write may have changed them. The Rust SDK gets there without a 10-minute delay if a successor finishes or times out first. A state from a successor is not compared either. Outcomes and marks are still checked, other values are not. Comparing with the checker's own state at the end height would close the gap in the check. |
| P4 allows 5 s for each election after the first | P4 promises one election, so an allowance is right, but 5 s is 2 s too much. The grace period is counted from the expiry height, so it adds 5 blocks once, however often the leader changes. The worst case is 21 blocks (8.4 s) plus the time without a leader: two elections of 3 s fit in 15 s, where the check allows 20 s. Its clock also stops during slow-disk and datagram faults, which P4 does not exclude, so P4 is untested there. |

`docs/guarantees.md` states these limits.

## Injected bugs

`scripts/check-injected-bugs`, with seeds from 0. The seed is the lowest that failed, and changes with the code.

| Bug | Seed | Detected by |
|---|---|---|
| `acknowledgement-before-sync` | 0 | Durability: a commit with two synced copies |
| `barrier-without-quorum` | 27 | Two leaders in one term |
| `checkpoint-applied-in-halves` | 0 | Conservation |
| `direct-write-to-delegated-record` | 0 | Conservation |
| `early-restart-point` | 1 | P5: a node cannot replay a live lease's feed |
| `late-expiry` | 1 | P4 |
| `late-self-fence` (20%) | 101 | P2: applied after the lease ended |
| `local-read-on-deposed-leader` | 2 | P3 |
| `no-delay-after-election` | 1 | Budget: blocks 205 ms apart |
| `no-delegation-number-check` | 15 | P1: a transfer commits after its rollback |
| `no-forwarding` | 0 | P5 |
| `no-leader-change` | 0 | P5 |
| `no-self-fence` | 9 | P2 |
| `no-transaction-number-check` | 0 | P1: a transfer takes effect twice |
| `one-poll-round` | none in 1,000 | A scripted test only |
| `read-before-publication` | 0 | P3 |
| `resume-after-change` | 2 | Conservation |
| `slot-epochs-ignored` | 0 | P1: an outcome differs from the ledger |
| `stale-replication-progress` | 2 | An assertion of raft-rs |
| `two-poll-answers` | 3 | A recovered voter lacks committed entries |
| `vote-from-old-disk` | 12 | Two entries commit at one index |

Three were missed at first. `early-restart-point` passed 500 runs: to cost a lease, a healthy executor must miss the
very block of the snapshot. The checker now tests the invariant itself. `barrier-without-quorum` passed 1,000, until a
fault put a disk loss beside a leader that did not know of its successor. `one-poll-round` is still missed. It needs
a follower to answer the poll before it stores an entry and then stay silent to the polling node, while the leader
commits that entry and loses its own disk. Random faults are weak at orderings of that depth, so the two-round rule rests
on its scripted test.

After that review the allowance became 3 s. The ledger now also keeps the checkpoint of a successor that finishes or times out, so
the rollback comparison requires the checkpoint instead of skipping without it.

## Stricter checks of P4 and P5

P4's clock now runs during slow-disk and datagram faults. A drain's exit exempts only its own lease, and there only delegations for which no client
received `applied`. With these, and with executors cut from the leader, 5 of 7,500 runs failed.

| Failures | Cause | Fix |
|---|---|---|
| P5, 3 runs | The receipt of a registration was cut off with the leader. | Followers supply it: see `renewal-and-progress.md`. |
| P4, 2 runs (15.01 s where 15 s were allowed, and 21.08 s against 21 s) | With 20% loss and only three voters connected, an election took 8 to 10 s. raft-rs sends each vote request once, and all eight messages of an attempt had to arrive. | A candidate repeats unanswered requests every 50 ms, and a pre-candidate four times. |

The second fix changes every run, so those two seeds no longer reach that state. A scripted test that drops each first request shows it instead.
Seeds 40000 to 40999 then passed on `1998d56`.

## A rollback to an older checkpoint

Seed 127435 was the one failure in a sweep of 87,500. A displaced handle that was closing asked for the checkpoint while its
delegation was still active. The answer was delayed past the delegation's end, and the handle reported that older checkpoint as the
kept state. The SDK now asks again if an answer precedes the last checkpoint of an ended delegation.

Requiring the checkpoint had also extended the comparison to successors, and seeds 163286 and 190724 failed on that. In both, the
successor was active, and another writer committed while the answer was in flight, so the check compared with a later checkpoint than
any client could have. A successor's checkpoint may now be older than the ledger's, never newer or different at the same sequence.
The reverted delegation's own checkpoint must still match exactly.

Review, from the code and traces: the failing check was wrong. Both answers were current when served (sequence 5 at height 145, 12 at 66).
The new check is at least as strict as before 2f7029e, since the SDK reports an ended delegation only with `is_committed`. Remaining gaps: a
superseded successor checkpoint is checked only for its marks, and P1's Limits row does not say that it may be older than the latest one.

## 100,008 runs

Seeds 100000 to 200007 all passed on `90be124`, after the last change to the servers and the SDKs. `executor.checkpoint_failed` is not
among the paths that a run is required to reach, and none did.

```
client.applied                                     126,198,484
client.applied_without_ack                              10,836
client.buffer_full                                  19,983,913
client.closed                                        9,076,224
client.committed                                    28,984,939
client.control                                       3,779,247
client.displaced                                       367,441
client.opened                                        5,707,170
client.read                                         78,878,257
client.read_failed                                   9,230,027
client.rejected                                     37,222,086
client.replay_failed                                       148
client.replayed                                         65,253
client.resume_conflict                                 388,685
client.revoke_completed                                870,570
client.rolled_back                                     312,937
client.snapshot                                      5,693,006
client.update                                       55,014,668
client.watch_block                                  44,044,944
client.watch_ended                                      19,459
client.write_committed                               5,167,897
client.write_outcome_unknown                         2,439,049
client.write_refused                                 9,485,175
delegation.finished                                  1,934,926
delegation.lease_expired                               576,985
delegation.moved                                       372,811
delegation.moved_without_successor                      10,085
delegation.revoked_and_returned                        796,642
delegation.revoked_and_reverted                         15,321
delegation.successor                                 1,135,443
delegation.timed_out                                   783,940
executor.checkpoint_failed                                   0
executor.commit_expired                                123,823
executor.drained                                       311,370
executor.lease_lost                                     33,910
executor.stale_commit                                  197,805
executor.suspended                                   1,232,735
fault.client_cut_from_ledger                           361,530
fault.client_kill                                      359,948
fault.client_pause                                     362,714
fault.connection_delay                                 362,277
fault.connection_reset                                 360,298
fault.executor_credit_loss                             361,139
fault.executor_cut_from_clients                        359,405
fault.executor_cut_from_ledger                         363,502
fault.executor_drain                                   363,374
fault.executor_kill                                    361,031
fault.executor_pause                                   361,617
fault.ledger_disk_loss_beside_deposed_leader           170,596
fault.ledger_disk_loss_in_quorum                       444,859
fault.ledger_empty_disk                                315,711
fault.ledger_kill                                      375,987
fault.ledger_leadership_transfer                       166,947
fault.ledger_old_disk                                  291,236
fault.ledger_one_way_partition                         365,316
fault.ledger_partition                                 378,522
fault.ledger_pause                                     368,568
fault.ledger_power_loss                                380,597
fault.ledger_power_loss_all                            424,976
fault.ledger_power_loss_three                          424,227
fault.ledger_slow_disk                                 367,729
fault.ledger_unreliable_network                        370,576
fault.random_links                                     366,097
ledger.election                                      1,396,045
ledger.log_compacted                                   626,274
ledger.log_loaded                                    5,661,814
ledger.log_truncated                                   246,377
ledger.minimum_from_leader                           3,458,164
ledger.refused_delegated                            26,546,388
ledger.refused_expired                                 405,136
ledger.refused_gap                                     108,313
ledger.refused_lease_ended                               4,612
ledger.refused_overloaded                            4,220,401
ledger.refused_stale_delegation                        221,595
ledger.restart_from_snapshot                           328,622
ledger.snapshot_fetch_unused                             6,655
ledger.snapshot_restored                                56,083
ledger.torn_write                                       53,339
ledger.undecided                                     1,242,779
ledger.unsynced_writes_lost                            107,125
network.duplicate                                   14,540,085
network.loss                                        29,089,384
network.reorder                                     14,544,863
network.stream_delay                                12,431,021
run.blocks                                          16,690,761
run.events                                      13,148,192,393
```

## 100,100 runs with the stricter checks

Seeds 5000000 to 5100099 ran on `89e2020`. Two failed P4 at 15.1 s: 5003422 and 5004264. In both, a second election was in progress after
bursts of 20% loss. The check allows 3 s for each election after the first, but counted one only when it had a winner. The leases ended
after 17.2 s and 15.7 s, within the 18 s for two elections.

The first replacement judged the limit only when a block committed. A model that had not written it agreed that the old check was wrong,
and rejected the new one: a later election could excuse a limit that had already passed, and a lease that outlived the last block was
never judged. The check now follows that review. It asserts at every step as before, and counts the election in progress. With it all
100,100 seeds pass (`8158ed1`), and `late-expiry` is still detected.

In 5004264, three voters named a new leader at 82.53 s, and it had not begun to lead at 83.37 s. A trace of each voter's term shows why.
A restarted voter finished its poll while voter 1 was winning term 15, so it took term 16, which deposed voter 1 before its first commit.
Voter 0 then won term 16, and led from 83.50 s. The cost is one election, and only if a poll ends during another. It was left as it is:
the higher term is a safety rule, and to postpone the poll while a peer campaigns would change the poll's answer and the recovery's liveness.

## 100,100 runs on `c84b94f`

Seeds 7000000 to 7100099 all passed, in 10 to 16 minutes on each of seven 8-core machines. They had 18.3 million blocks,
404,164 power losses on all voters and 51,420 torn writes. Every required path was reached, and `executor.checkpoint_failed` again was not.
Disks are simulated, so these runs do not cover the log files or `sync-mark`.

## Standbys

Half of the matches now ask for a standby. The first 1,000 seeds found two bugs in the executor, and the next 800 a third:

- A lease's groups end before its `LeaseExpired`, which removed an output gate that still had members.
- A gate released a snapshot after it had dropped the updates before it, because their channel had closed meanwhile.
- A drained candidate exited while its `Attach` could still commit.

The model of the failover protocol has 18 rules. `no-self-fence` removes one, and the 17 `standby-*` patches the others. Within 800 seeds
the simulator detected 12 of those 17. Scripted tests detect the other five:

| Patch | Why the simulator misses it |
|---|---|
| `read-without-round-trip` | It needs an idle client on a deposed primary while another writes on the new one. The workload's writers are rarely idle. |
| `acknowledgement-after-promote` | The standby still has every entry that it acknowledges, so it needs a revert of the promoted lease as well. |
| `revocation-not-in-promotion` | The ledger's deadline still ends the delegation, and the new primary's feed usually says so in time. |
| `checkpoint-of-earlier-term` | A lease must lose and regain a group while one commit is valid. |
| `base-not-from-ledger` | Not run in this form. A first form only sent one checkpoint too early, which the ledger refused without harm. |

The reasons are conjectures. A stream is a connection of its own, so an acknowledgement cannot reach another stream, and `stream-number-ignored`
shifts its position instead. `no-idle-ping` is also detected only by scripted tests.

## 100,000 runs with standbys, payments and changing keys

A first 52,000 runs found three causes: a panic in the grant loader (2 runs), a chain that never started after corruption before its first entry (6), and
a check that did not expect a key addition during a successor's open (3). After those fixes, 99,999 of 100,000 runs pass on `2cd484d`.

**Seed 2231730 failed P5.** The executor's link drops to 8 kB/s while a commit that was sized for the fast link is being sent, and two renewals
queue behind it. The executor replaces the connection after 1.6 s, and is paused for 2.75 s right then. Each fault is harmless alone, but together
they keep renewals from the ledger for 4.4 s, and the lease expires. A longer validity for empty renewals did not help. Now a renewal that has more than
2 KiB ahead of it is also sent to a second voter, which forwards it, and one such link is kept open: in that run two of the four had closed unnoticed. A second
connection to the leader would double its connections. The check is unchanged.

## A cluster per seed

On `a5ade5c`, 100,000 runs passed while the ledger could fork and a one-way partition broke P6. Every run had three executors, no program, no quota and
no invalid request, and a stuck drain was killed. Now each seed draws the cluster, and the checks after the faults have two phases. In the first, owners extend
their matches. Otherwise a timeout would end every drain and remove every unprotected group, and the requirement would be met without the recovery.

| Choice | Why |
|---|---|
| Each role has a fixed range of process indexes | A trace reads the same in every run, and absent processes are simply never started. |
| A quarter of the runs have 9 or more executors | Placement uses affinity only from nine on, and the fork needed that. Uniform counts would cost about twice as much (estimated). |
| One compiled module for all runs | The three programs differ only in a custom section. A record holds their parameters. |
| Each run ends by draining every idle executor | A leaked load showed in 6 of 200 runs this way, and in 1 through the drains that were faults. |
| P6 counts the faults of the pair | The old check asked only whether the standby was still attached, and an executor that receives nothing had removed it first. |

A run cost 1.25 core-seconds before (24 runs on a busy 32-core machine), and 1.56 now (99,000 runs on 8-core virtual machines). The profile is flat, with signatures at about 15%.
Before their fixes, the first 200 seeds found the fork 3 times, the lost standby twice and the stuck drain 7 times. With programs and join fees, 95 of the next 200 runs
ended a healthy match or stranded a fee.

### The exemptions, reviewed

| Exemption | Result |
|---|---|
| P2 was skipped for an account that joined in the same block | The checker now decodes the block. A write to a locked key needs an earlier checkpoint of that block that released or declined it. |
| A rollback on a successor compared only the keys that it had (`3fd3753`), and nothing if the ledger was ahead | The state must equal the checkpoint at some height. Only the keys of additions that the executor has not applied may differ. The first replacement lacked that clause, and failed 4 of 100,000 correct runs. |
| A drained standby's exit exempted its whole lease from P5 | It exempts only delegations that were promoted to it afterwards and applied nothing. |
| Any group change of a lease excused a revert beside a live standby | Only a change of that group does. |

### What the sweeps found

| Finding | Runs | Resolution |
|---|---|---|
| A closing handle reported a checkpoint that preceded a later addition of keys | 6 of 32,000 | It asks again unless the answer is from the delegation's end or later. |
| A new stall waited for the probe backoff of an earlier one, so the executor revoked a match whose writer could reach it | 2 of 32,000 | The backoff ends with the stall. |
| A divergent leader that reached only two followers kept the chain waiting | 3 of 32,000 | The leadership rotates during a dispute. |
| A standby that heard nothing from the ledger took over at a client's request, and expired | 1 of 32,000 | That request also needs an answered ping. |
| The three candidates of a group were all too small, so it was never protected | 2 of 32,000 | The ledger adds the largest other lease, and one that rotates with the epoch. |
| An expiry stored a group again that one of its promotions had ended. A later member was never loaded, and never ended. | 4 of 100,000 | The expiry skips ended groups. |
| A divergent voter had the longest log while all others restarted. They waited for its log, and it for their snapshot, for good. | 2 of 100,000 | It campaigns after 3 s without a leader, replicates, and hands over. |
| Two leaders in a dispute handed over only to each other | 1 of 104,000 | Each hands over to its peers in turn. |
| A primary whose lease had expired answered a read, with the acknowledgement of a standby that had not seen its promotion | 3 of 104,000 | A bug of a new check: that standby had served nobody, so the answer was current. Exactly that case is exempt. |
| The simulator's own stale commits filled a link of 8 kB/s, and the lease expired | 1 of 100,000 | A bug of the simulator, inferred from the trace. An executor sends none while its own link is limited. |
| A checkpoint of an earlier term was refused for its base, not as stale | 2 of 14,000 | A bug of a new check. The check now also fails if such a checkpoint is accepted. |
| P4 took 15.04 s where 15 s are allowed | 1 of 100,000 | Under 20% loss, two voters lost their disks, and heartbeats of the dead leader that the network had delayed by seconds kept resetting the election timers. Fixed [below](#the-margins-of-p4-and-p5). |

The last row is seed 6057966 on `28b7ac2`.

### The five standby rules that only scripted tests had caught

A loss through any of them needs three or four faults in order, so the simulator now checks the rule's own invariant.

| Patch | Check |
|---|---|
| `acknowledgement-after-promote` | No acknowledgement follows the stream's `Promote`. |
| `read-without-round-trip` | A deposed primary answers no read that began after the promotion. Idle writers were also needed. |
| `revocation-not-in-promotion` | An executor without a fault returns a revoked delegation within 10 blocks. |
| `base-not-from-ledger` | The ledger refuses a checkpoint only as stale. |
| `checkpoint-of-earlier-term` | No accepted checkpoint was made before its delegation left the lease. Planned switches made the case frequent enough: seed 671. |

### The last sweep, and the injected bugs

105,120 runs on `d5121c0` took 1.59 core-seconds each on 8-core virtual machines. 105,116 passed. The first two rows are fixed [below](#the-margins-of-p4-and-p5).

| Seeds | Failure | Cause, from the trace |
|---|---|---|
| 13980070, 14060382 | P4, at 15.0001 s and 15.03 s | Both had a long period of 20% loss between the voters, and an election. Blocks took far longer than 400 ms, and a lease counts blocks. |
| 13641343 | P5 | An executor renewed through a leader that had just diverged and handed over. It was then paused for 2.05 s. Afterwards its link was limited, its feed was nine blocks behind, and its renewals named heights that were too old. Each fault is harmless alone. |
| 13691496 | A trapping program's match was resumed again and again | A bug of the workload, since fixed. It asked for a resume without the read that completes one. |

All 78 injected bugs are detected, on `ed18426` with up to 800 seeds from 0. The simulator finds 66, among them all 18 weakenings of the standby model and the reverted fixes below.
Three of the shards were stopped before their control run, and two patches ran separately on `d5121c0`.

| Reverted fix | Patch | First failed seed |
|---|---|---|
| A refused placement forks the ledger | `ended-lease-in-affinity-order` | 50 |
| A replica stays behind | `abandoned-connection-replaces-route` | 23 |
| An executor that receives nothing removes its partner | `standby-request-without-ping` | 137 |
| A full executor, or a full quota, ends a match | `full-executor-ends-match`, `full-quota-ends-match` | 10, 14 |
| A load outlives its delegation | `load-outlives-delegation` | 10 |
| A join that does not happen keeps its fee | `missed-join-keeps-fee`, `declined-join-keeps-fee` | 0, 12 |

Only scripted tests detect the other 12: `checkpoint-prepared-with-replaced-model`, `divergent-voter-never-campaigns`, `ended-group-restored`, `no-idle-ping`, `one-poll-round`,
`prefix-overlaps-prefix`, both `renewal-*`, `standby-isolated-does-not-yield` and the three `switch-*`. With `prefix-overlaps-prefix` the test overflows its stack:
`apply_delegate` calls itself until its prerequisites are met, and has no bound if a bug keeps them from being met.

## The margins of P4 and P5

Any change redraws every run, so a seed that passes after a fix shows nothing, and a failure in 50,000 runs is too rare to compare. `--faults` now selects the faults, and the
`p4_margin` counters report the leases that ended within 4 s of the limit. No check changed.

| Cause of P4's failures | Fix | Not built |
|---|---|---|
| Duplicated and delayed heartbeats of a dead leader restarted the election timers. One election took 4.7 s. Old responses likewise pass the quorum check of a leader that is cut off. | Each Raft message has a sequence number, and is discarded if a later one of its kind and process has arrived. | Ignoring a process whose successor has polled: the leader of seed 13980070 stayed down for 3 s, and that of 14060382 was only paused. One order for all kinds: heartbeats overtake appends by design. |
| With three voters and 20% loss, blocks took over 1 s. A lost append was repeated after 300 ms at the earliest, and only after a heartbeat's round trip. | While a commit waits, the leader probes every 50 ms. The wait before a repetition grows with the append, from 40 ms at 8 kB to 300 ms at 60 kB. | A shorter grace period or TTL, which takes the margin from P5. |

| 1,000 runs with `--faults unreliable,disk_loss,ledger_one_way,ledger_kill,host_power` | Under 1 s left | 1 to 2 s | 2 to 3 s | 3 to 4 s |
|---|---|---|---|---|
| Before | 5 | 1 | 19 | 18 |
| With both fixes, which were not measured separately | 0 | 0 | 0 | 0 |

In the P5 run, the executor learned the ledger's height from a status answer 1.5 s before its lease expired. It still built its renewals on the feed's height, and they were
past their validity when they arrived. A renewal now names the greatest height that any voter has reported. That is safe for P2, because the self-fence moves only when the feed
shows the renewal, and so after every earlier revoke. The lead is at most 9 blocks: the voters keep 40, and an executor whose feed has stopped must still lose its lease.
1,000 runs with only slow links, pauses, cuts from the leader, divergences and handovers did not reach the failure before the fix, so it rests on the trace and a scripted test.

Seed 24301353 on `398ac73` failed a wrong check of P1. A replay failed on a successor, whose snapshot at sequence 11 was delayed by a partition until sequence 19 had committed.
The SDK rightly set `is_committed`, and the check required a checkpoint at 11, where there were ones at 8 and 12. Such a state must now lie between two consecutive checkpoints,
in its sequence and in its transfers. The reverted delegation's own checkpoint must still match exactly.

Without P6's exemption for random delays, 1,000 runs with `--faults connection_delay,client_kill,client_pause,leadership_transfer` passed. The exemption stays, because nothing
prevents that case: an executor cannot know that its later renewals will be delayed.

## Every record of a snapshot

That replacement compared only the marked transfers, and would have accepted a state from any source. Now a rollback that equals no checkpoint must equal, with its versions,
the snapshot in the executor's frame that caused it. That also holds for a rollback to uncommitted state, of which only the marks were checked.

Equality with the frame clears the SDK, but not the executor. So the checker also computes each key and value from the preceding checkpoint, the additions that the state
counts, and the puts, releases and transfers of the transactions that it marks. A rollback between two checkpoints occurred once in 100,000 runs, which would leave
such a model untested until the sweep that it fails. It therefore runs on every snapshot that an owner gets. Its first form failed 19 of 100 runs, and its second 1 of 200, both by
its own error: the ledger's answer for a checkpoint includes the pending additions, and their deposits unless the target has been released.

A third failure of the model, on a tree with an injected bug, showed a bug of the product. The ledger took the deposits of a kept state from the name's pending payments. Once a successor's
checkpoint or the outcome had settled those, the kept state still had the joiner's debited record, but not the credited one. A late client's rollback then lacked that amount, against P1.
No balance on the ledger was wrong. The check had passed it, because it accepts the ledger's answer at any height. The row's lineage now has the deposits, so the answer depends on the row alone,
and each rollback checks that the kept state has not changed since the end.

Not checked exactly: which of several marked puts to one key was last, and which tick numbers an executor skipped. Any possible choice passes.

## Batches of new delegations

The SDK forms a batch only behind 64 unanswered requests or a slow reply, and the workload has at most 7 handles. A step now submits `DelegateBatch` itself, and then opens a handle for each match
that started. 100 runs had about 370 batches that committed, 300 of them with a refused member, and 460 that were refused whole. The SDK's own queue still has only scripted tests.

## The cost of a run, again

The guesses were compilations, signatures and checkers that rescan. All runs already share one compilation. In 16 runs, executing blocks took 20%, signatures 8%, the state hash 5%,
page faults 6%, the executor's status 3% and the checks of blocks 3%. No function has more than 5%, so no change of the code would halve the cost, and none was made.

| Seeds 100 to 111 on 3 threads, all at once on a busy machine, with equal event counts | Core-seconds per run |
|---|---|
| Incremental, without LTO, as `scripts/check-injected-bugs` builds | 1.70 |
| `--profile simulation` | 1.22 |
| With a profile from seeds 0 to 5 of an earlier commit | 1.00 |
| And with mimalloc keeping freed memory: `scripts/sweep-simulator` | 0.90 |

Each row is one measurement. Turning off the debug assertions was not tried, because they are checks.

## Sweeps and injected bugs with these checks

| Commit | Seeds | Failures | Core-seconds per run, on a busy machine |
|---|---|---|---|
| `08ae564` | 30030000 to 30031499 | 0 | 0.83 |
| `08ae564` with the fix of kept states | 30040000 to 30040499 | 0 | 1.25 |
| `4d132a1` | 30050000 to 30055999 | 0 | 1.1 |
| `4d132a1`, and `7158984` with the same product code | 40000000 to 40061999 | 0 | |
| `5f0cb22` | 40100000 to 40177999 | 0 | |

26 threads needed 1.2 GB. The first two binaries took the same time on 16 equal seeds, so their difference is probably the machine's load.

All 83 patches were run and detected, 67 of them by the simulator. One no longer compiled, and was repaired first.

| Tree | Detected by | Patches, with the first failed seed |
|---|---|---|
| `91b53fd` with the new checks, up to 300 seeds, stopped before its control run | The simulator | `ended-lease-in-affinity-order` 73, `abandoned-connection-replaces-route` 14, `standby-request-without-ping` 75, `full-executor-ends-match` 30, `full-quota-ends-match` 17, `load-outlives-delegation` 22, `missed-join-keeps-fee` 2, `declined-join-keeps-fee` 25, `acknowledgement-before-sync` 1, `added-key-not-locked` 0, `barrier-without-quorum` 5, `checkpoint-applied-in-halves` 0, `credit-to-locked-record` 4, `credit-to-resumable-record` 26, `declined-deposit-lost` 1, `direct-write-to-delegated-record` 0, `early-restart-point` 0, `feed-behind-grants` 1, `late-expiry` 5, `local-read-on-deposed-leader` 12, `no-delay-after-election` 0, `no-forwarding` 49, `no-leader-change` 3 |
| | Only a scripted test | `old-raft-messages-accepted`, `renewal-names-feed-height` |
| `fae3f50`, up to 150 seeds, with a control run | The simulator | `batch-results-reordered` 5, `kept-state-loses-deposit` 16 |
| | Only a scripted test | `append-repeated-only-after-heartbeat` |
| `6e359ec`, up to 400 seeds, with control runs | The simulator | `deposit-also-credited` 3, `held-credit-not-awaited` 5, `late-self-fence` 6, `no-credit-after-release` 0, `no-delegation-number-check` 8, `no-probe-connection` 8, `no-self-fence` 1, `no-transaction-number-check` 4, `prefix-overlaps-prefix` 27, `prefix-takes-locked-key` 1, `publication-without-agreement` 3, `read-before-publication` 5, `reassignment-without-request` 5, `refund-after-finish` 0, `refund-at-revert` 0, `refund-not-debited` 5, `relayed-duplicate-executed` 159, `repeated-join-charged-twice` 19, `resume-after-change` 4, `revoke-instead-of-report` 15, `slot-epochs-ignored` 35, `stale-replication-progress` 3, `standby-acknowledgement-after-promote` 2, `standby-attach-before-catch-up` 228, `standby-base-not-from-ledger` 1, `standby-checkpoint-before-acknowledgement` 3, `standby-checkpoint-of-other-lease` 1, `standby-finish-forgotten` 21, `standby-new-member-outside-stream` 83, `standby-no-epoch-check` 8, `standby-no-output-commit` 3, `standby-read-without-round-trip` 21, `standby-release-before-detach` 0, `standby-release-during-attach` 68, `standby-release-forgotten` 20, `standby-replica-discarded` 5, `standby-revocation-not-in-promotion` 133, `standby-serves-before-promotion` 8, `standby-stream-number-ignored` 88, `successor-without-additions` 0, `two-poll-answers` 16, `vote-from-old-disk` 51 |
| | Only a scripted test | `checkpoint-prepared-with-replaced-model`, `divergent-voter-never-campaigns`, `ended-group-restored`, `no-idle-ping`, `one-poll-round`, `renewal-behind-commits`, `renewal-without-bypass`, `standby-checkpoint-of-earlier-term`, `standby-isolated-does-not-yield`, `standby-replacement-not-awaited`, `switch-discards-state`, `switch-replica-replaced`, `switch-without-marker` |

## The injected bugs after the fixes of bugs 1 to 163

All 84 patches compiled. 76 ran on `f4c10b3`, and 8 that only a scripted test detects ran on `3bf93b0` against the tests alone.

| Result | Patches |
|---|---|
| Detected by the simulator, within 150 or 300 seeds, with control runs | 65 |
| Detected by a scripted test | 16. Of these, only `kept-state-loses-deposit` was also given to the simulator, which missed it in 150 seeds. |
| Not detected | `no-leader-change`, `slot-epochs-ignored`, `switch-replica-replaced` |

Those three now fail `keeps_applying_across_an_election`, `counts_no_transaction_of_a_later_holder_as_its_own` and `keeps_its_replica_for_a_switch_that_its_feed_shows_late`.
On `be0bbfd`, with the [narrower exemptions](bugs/bug-105-simulator-excuses-too-much.md), the simulator detected the three new patches, and the 8 earlier ones that were run again.

## The cost of a seed

A seed takes 1.15 s of processor time without the profile-guided build, so 20,000 take 6.4 core-hours. The profile of 24 seeds is flat: no function has over 6%.
With their callees, the check of watches has 13%, the followers' execution 13%, the verification of signatures 6% and state hashes 6%. Nothing was changed, since no part would gain more than that.
With the record store, presence and the check of settled changes, 1,000 seeds of `25572e88` took 2.0 s each on a busy host. Two failed, both because a witness learned of a slot's reset or closing before its holder, which the check now allows.

The checks of watches and of changes now keep the previous block's listing, and check a watch block once for all clients. They had 16% of a profile; the gain was not measured by itself.
The profile-guided build of `87d9b86c` took 6.8 s for four seeds, against 9.7 s, in one run of each.

## The sweeps for 0.2.0

The host was overloaded, so each sweep but the last was stopped when the code changed. A stopped sweep prints no count.

| Commit | First seed | Processor minutes | Failures |
|---|---|---|---|
| `87d9b86c` | 41000000, 41001000 and 41010000 | About 95 | 41010362: [bug 371](bugs/bug-371-standby-gets-no-time.md) |
| `e0a840d9` | 41020000 | 24 | None |
| Nearly `fd4fd10e`, on which the failures repeat | 41040000 | Over 45 | 41041177: a [false alarm](bugs/bug-105-simulator-excuses-too-much.md#false-alarms). 41041308: [bug 379](bugs/bug-379-random-delays-stall-the-feed.md). 41041360: bug 61 |
| `fd4fd10e` | 41050000 | 78 | 41050183: a false alarm |
| `64237026`, the final code | 50000000 | 2.2 s per seed | 50000268: the rest of bug 371. No other among the first 3,200 seeds; 20,000 were not reached. |

In seed 41041360 a protected match's revoke took 15.2 s of availability. It met an election, all voters lost power just before the end of the standby's extension, and another election followed the next block.
That seed passes on the final code, whose runs differ, and no fix has addressed it. `slow_blocks` and `repeated_outages` stay optional, because bug 61 is open.
