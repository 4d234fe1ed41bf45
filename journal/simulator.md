# The simulator

`docs/simulator.md` says what it runs and checks. This is why, and what it found.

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
| Overlapping power losses restarted a voter with its links to the executors still blocked. It won an election, and their leases expired. | P5, 1 of 3,000 and 1 of 50,000 runs after a partial fix | A bug of the fault injector. It does show a limit: followers do not forward commits, so an executor that reaches only followers loses its lease. |
| The workload closed four delegations in one transaction, where the strict budget allowed three, and repeated the refused request forever. | Liveness, 1 of 50,000 runs | A bug of the workload. The SDK halves its own batches after that refusal. |
| The checker required the ledger to keep the checkpoint of a delegation that had timed out. | P1, 8 of 100 runs | A bug of the checker. |

No run has failed the checks of P1 to P4, as they stand, on unpatched code. The first workload never reached a forced revert after a revoke, or a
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
