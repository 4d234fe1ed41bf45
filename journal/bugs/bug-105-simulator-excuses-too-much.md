# Bug 105: the simulator excused more than the guarantees do

**Found by** the review of the checks. **Cause.** The exemptions were added for bugs 62, 65 and 68, and outlived their fixes.

| It excused | Now |
|---|---|
| A revert by an automatic revoke after any client's fault, and a late hand-back after any fault that targeted the executor | Only an executor that cannot reach the ledger, gets no credit, or has a saturated link between the revoke and its deadline |
| A revoke that committed up to 25 blocks after the writers had returned | 3 blocks, unless the executor's messages were delayed |
| Any revoke after a cut, until the writer opened again | For 20 blocks after the cut |
| A revoked delegation that reverted beside a healthy standby | P6 requires a fault of both |
| The removal of a healthy partner after any two faults, or any random delay | Only a failure that began after the removal, or a delay that continued after it (bug 68) |
| A lost lease after two pauses within 15 blocks, a pause above 2.8 s, or one blocked link to a voter | A measured pause of 3 s, or no route to the leader |
| 3 s for each election after the first | Its measured duration, up to 3 s |
| Any time for a hand-back to cut-off clients, and for a reservation beyond the lease's 15 s | Both have P4's deadline |

Sweeps with these checks, most of them with three faults selected by `--faults`, found bugs 185 to 189.

A second review narrowed these. They pass the 48 seeds of CI and seeds 700000 to 700499.

| It excused | Now |
|---|---|
| A revoked delegation's revert after one refused checkpoint since the revoke | Only a refusal in the last 10 blocks |
| The same after one sample without credit | 10 blocks without credit |
| Two pauses less than 0.4 s apart, as one | Only if the process did not run between them |
| The removal of a partner after any fault that targeted it | Only after its failure, its drain, or a cut between the two |
| A short pause, or a link fault that leaves a route, as a later failure | Only a fault that made the executor unhealthy |
| No P4 deadline without an owner's handle, or beside a paused or detached writer | Any running, attached writer reports, and only those count as connected |

The [connected clock](../connected-clock.md) removed one more: a lease's 15 s now count every election.

## What remains excused

Only what the guarantees excuse. A third review removed the other exemptions, and kept the checks that are stricter than a promise.

| It excused | Now | Without it |
|---|---|---|
| A lost lease under random delays of up to 2.5 s each way | No excuse | It hid a defect: a sudden round trip of 2 s reverted healthy matches. [Delays](../path-delays.md) has the fix. |
| A revoked delegation's revert beside a healthy standby, after a backlog or a refused checkpoint of its primary | P6 needs a fault of each executor | No failure, since the standby takes over (bug 321) |
| The same after any fault of the standby since the revoke | Only one in the last 10 blocks, or a lost lease | No failure |
| Random delays that continue after a partner's removal | No excuse | No failure |
| Any revert after a detachment that the primary did not request | Judged as a requested one, at the time of its block | No failure. A standby's lost lease is the usual cause: 18 times in 300 seeds. |
| A revert that is final in its own block | It needs one of the causes that close a recovery | No failure |
| Any recovery that timed out | Not if it loses a transaction, and the holder's process had no fault for 12 blocks | No failure |
| A revoke near a third refusal, by two rules | Only if three refusals were outstanding at the height that it names | The two rules had false alarms in 2 of 150 seeds of `corrupt_checkpoints,executor_cut_from_ledger,connection_delay`. |

| Still excused | Why the guarantees do |
|---|---|
| A revoked delegation without a standby reverts after a short pause, a delay, a backlog or a refusal. | P5 excludes revoked delegations. After an automatic revoke, the checks of recovery apply. |
| A revoked delegation reverts beside a standby after 10 blocks without credit, or if both executors have a fault, however short. | A revoke's deadline reverts a match also with a standby, and no single failure has caused that. |
| A partner's failure, drain or delays, or a cut between the two, excuse its removal for 6 s, and its lost lease does for good. | The later failure of the other executor is a second one. |
| An automatic revoke up to 20 blocks after a fault on a writer's path | It counts as the owner's. |

One invariant about lost transactions could have replaced these checks. It would have accepted every needless revert that is recovered, although P5 forbids those, so it was added beside them, in `recoveries.rs`.

The connected clock counts the first 400 ms of a partition, because no voter can tell that from lost messages. So `counts_no_pause_or_partition_toward_an_expiry` keeps its two blocks.
`an_outage_in_every_block_counts_400_ms_at_most_and_expires_no_lease_with_a_contact` checks that bound, and that it breaks no promise.

**Tests.** `keeps_every_lease_under_delays_of_up_to_2400_ms_in_each_direction`, `adds_only_the_duration_of_each_election_after_the_first`, the injected bugs `delayed-source-replaced`, `late-registration-after-expiry` and `report-ignored`,
and the case `checks/simulator-excuses-revert-after-delays`.

## False alarms

Seed 411059 of `309e413d` fails with `faulty executor 16 removed its healthy partner`, but both executors had failed. The primary lost power at 81.8 s, during a ledger outage. The standby was cut off at 92.3 s,
and its `Promote` of 93.7 s never arrived. `check_partner_removal` takes a killed partner for healthy from 6 s after its restart, although it has lost its state.

Seed 1001659 of `1cdb9f88` is the same false alarm. The primary lost power at 93.8 s, during a ledger outage, and restarted without its state at 94.3 s. Everything that the standby sent was dropped from 103.5 s on.
It requested `Promote` at 104.1 s, when the ledger answered again, which is 9.8 s after the restart. No block included that, so nobody was removed from the group, and both leases expired at height 135.

Seed 1012675 of `1cdb9f88` fails with `delegation 50 is revoked although writer ... can reach its executor`, but the revoke was the documented response to three corrupt checkpoints, which blocks 145 to 147 refused.
The executor was cut from the ledger before block 147, and received blocks 147 to 150 together, so its revoke names height 150. `is_revoke_justified` accepts only a refusal at most one block before
the named height, and the checker then judged the revoke as one for unreachable writers.

On `dd2522a3`, seed 1103536 repeats that false alarm, and seed 1109090 that of 411059. In seed 1106249 a writer reopened its channel on a congested link, which `record_writer` takes for a working path,
but its requests arrived only after the revoke. Seed 1107216 is the revoke of a grant that got no answer for 12 blocks ([bug 285](bug-285-election-delays-revoke-of-unloadable.md)).

The checks now accept a partner whose process had lost its lease before the removal, and a revoke while three refusals are outstanding. They also count a promoted standby's refusals from zero,
after seed 5200132 reported a late revoke when that standby had withdrawn its predecessor's. The older seeds no longer repeat their runs, so only the last change was seen to end its alarm.

A sweep of `--faults congested --faults client_outage --faults cut_from_clients` gave five false alarms of P4 in about 130 seeds. In four, a link worked for 0.2 to 0.4 s between two cuts and two samples,
and the executor rightly withdrew its revoke. A cut now records that its link had worked. In the fifth, the only writer was a player whose reports had no effect, probably because its token had expired.
Only a valid token now counts as able to report.
The same sweep then gave four false alarms of P2: an owner's revoke in the block of a revert replaces the row's `revoke_height`, so the checks now take that of the previous block.

A recovery of a revoked delegation that its owner resumed in the same block counted as locking its records again, in 1 of 400 runs with cut-off clients. The check now accepts the successor of that resume.

About 8,000 seeds of `3a15f44f` and its successors gave these, which the checks now accept:

| Seed | Alarm | Cause |
|---|---|---|
| 31001662 | The same | Both had corrupt checkpoints. The standby's last refusal was in the block of the revert, where the delegation has no term. |
| 32000763 | P6, a faulty executor removed its partner | A cut caused the detachment, and corrupt checkpoints the revert. |
| 32001289 | Recoverable after a final end | Probably [bug 372](bug-372-restart-misses-unknown-lease.md), whose fix removed the excuse. |
| 31000034 | A connected quorum commits no block | Two of its three voters, both followers, received no large packet. |

Seeds 2118 and 36000248 are no false alarms, but [bug 371](bug-371-standby-gets-no-time.md): the primary had a fault, and an overload took 7 to 9 blocks of the revoke.

Two excuses became narrower. P6 counts a backlog as a fault from 4 blocks on, instead of 1. A delay excuses a partner's removal only while it silences their stream.

The sweeps from `87d9b86c` on gave these:

| Seed and commit | Alarm | Cause | The check now |
|---|---|---|---|
| 102, `87d9b86c` | Presence: a slot stays connected | The executor waited 1.48 s for a block, and restarted its timeouts. The checker's samples saw under 1 s. | Counts from the end of a gap above 1.25 s in that executor's feed, unless it serves a player. |
| 7066, `39fe3048` | P5: a revert although blocks are prompt | The request that committed was a repetition, which named a later height. | Judges the first request, at the time when it was sent. |
| 41041177, `fd4fd10e` | P6: only one executor has failed | The primary had no credit for 8 blocks, and handed over. Its successor failed afterwards, without a standby. | Accepts a failure that begins after such a promotion, if no standby has attached since. |
| 41050183, `fd4fd10e` | P6: a faulty executor removed its partner | That partner was paused for 2.8 s, and the other fault began 170 ms into the pause. | Treats a pause of 225 ms or more as it treats a delay that silences the stream. |

Three checks became stricter. An executor's own revert must follow the report and the revoke by `FINAL_UPLOAD_TIME`; the revoke is exempt if the executor had no route in that second.
Seed 37 of `fd4fd10e` detects the injected bug `revert-without-upload-time` by that. A stall's report delays a disconnect only while no player is served, and only a revoke that began as a final one has the standby's extension.
