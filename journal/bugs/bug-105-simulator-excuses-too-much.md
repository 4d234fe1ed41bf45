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

| Exemption | Where | Without it |
|---|---|---|
| Random delays of up to 2.5 s in each direction make an executor unhealthy. No assumption says so. Such a round trip exceeds the 3 s of a pause. | `delay_connections`, `record_path_faults` | 1 of 64 runs of `--faults connection_delay` loses a lease (seed 710005). An earlier sweep lost 8 of 200. |
| A revoked delegation may revert, also beside a healthy standby, if any bytes waited on its executor's link, in either direction, in 10 blocks. Bug 62 covers only its own uncommitted bytes. | `check_hand_back`, `has_ledger_backlog` | Counting only the upload, and only pauses of 3 s: 1 of 64 runs of `--faults executor_pause,executor_slow_link,cut_from_leader` fails (seed 710060: the executor is still downloading the grant). With no exemption, 2 of 200 runs with only slow links failed. Counting only the delegation's own bytes was not tried. |
| A refused checkpoint in the last 10 blocks excuses a revoked delegation's revert, also beside a healthy standby. | `check_hand_back` | Not tried |
| 10 blocks without credit excuse a revoked delegation's revert, also beside a healthy standby, unless the revoke is automatic and a writer has returned (`check_withdrawal`). The guarantees say so. | `check_hand_back` | If P6 still applies, 2 of 80 runs of `--faults executor_credit_loss,executor_pause,cut_from_clients` fail (seeds 710056 and 710077). |
| A pause of any length after a revoke counts as a failure, also for the standby. | `record_path_faults` | Counting only pauses of 3 s: 1 of 80 runs of `--faults executor_pause,executor_slow_link,executor_cut_from_leader` fails (seed 710012: pauses of 2.2 s and 0.6 s, and a link of 8 kB/s). |
| One sample without a route to the leader, at any time since the revoke, counts as a failure. So does a fault of the standby that ended before the deadline. | `check_hand_back` | Not tried |
| A partner's failure or drain, or a cut between the two, excuses its removal for 6 s after its end. | `check_partner_removal` | Not tried |
| Random delays that continue after a partner's removal count as a later failure. Recovery then keeps the data (bug 68). | `check_partner_removal` | `standbys/standby-under-intermittent-delays` shows it. |
| Nothing is asserted about a revert after a detachment that the primary did not request. | `check_partner_removal` | Not tried |
| The executor may revoke a writer's match for 20 blocks after a cut, a pause, congestion or random delays on its path, and may decide late after any delay on its link to the ledger. | `check_automatic_revokes`, `check_refusal_response` | Not tried |

The patch that tried these removes `mark_executor` from `delay_connections`. In `check_hand_back`, it counts only the blocks in which a link with `senders == own` had a backlog,
treats 10 blocks without credit as a failure of that executor alone, and records a failure only without a route, after a kill, or in a pause whose whole duration is 3 s or more.
A change of the logic changes what a seed does, so the counts repeat more reliably than the seeds.

## An open failure

Seed 710058 with the faults of the second row fails with the earlier checks too: `P5: healthy executor-14 does not return revoked delegation 26`. On a link of 8 kB/s, a commit that
began 9 blocks before the revoke restarts on another node, and is never executed. The final checkpoint reaches a follower 10 blocks after the revoke, and no block includes it.
The likely cause, not confirmed: `client_cut_from_leader` also drops messages between ledger nodes, and the executor does not repeat a forwarded upload whose part, confirmation or
`UploadedCommit` was lost within the 5 blocks that remain.

**Tests.** `adds_only_the_duration_of_each_election_after_the_first`, and the injected bug `report-ignored`.
The case `checks/simulator-excuses-revert-after-delays` is expected to fail. It shows the first exemption on real processes, without a seed: at 2.4 s each way, 4 of 4 executors lose their leases.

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
