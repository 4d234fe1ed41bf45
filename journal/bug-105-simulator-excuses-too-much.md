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

## What remains excused

- Random delays of up to 2.5 s in each direction make an executor unhealthy. Without that exemption, 8 of 200 runs with only this fault lose a lease. Such a round trip
  exceeds the 3 s of a pause, and no lease that meets P4 can survive it.
- Two pauses less than 0.4 s apart count as one.
- A revoked delegation may revert beside a healthy standby if its primary's link is saturated. Without that, 2 of 200 runs with only slow links fail. That is bug 62,
  although the check measures the link and not the delegation's own bytes.

**Tests.** `adds_only_the_duration_of_each_election_after_the_first`, and the injected bug `report-ignored`.
