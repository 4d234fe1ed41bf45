# The withdrawn revoke

## The problem

An automatic revoke gives a match one TTL for its final checkpoint. An outage of the clients revokes all matches at once, and the budget
carries only 6 s of a round that may take 16 s. The rest reverted although their writers were back ([bug 288](bugs/bug-288-client-outage-reverts-overloaded-matches.md)).

## The design

- The ledger records whether only the executor has revoked a delegation. Any other revoke makes that final, and keeps its deadline.
- A revoked delegation stops, as before, and continues only when the feed shows the withdrawal. So the deadline needs no new argument about the self-fence.
- A withdrawal names a height, and so exactly the revokes that its executor has seen. A delayed copy cannot lift a later revoke.
- The final checkpoint waits for 4 blocks after the first withdrawal. Then it is sent, so a lost withdrawal costs no more than the revoke did.
- A withdrawal renews the report, because the ledger ignores those of a revoked delegation. Without that, a second cut waited up to 8 s for the next one, and seed 6190 broke P4.
- A move for silent writers that has had no credit yet is cancelled when they return. Otherwise every protected match would move, which takes a whole round.
  The move of a match whose host cannot run its program stays. Seed 1579 found that a withdrawal cancelled it, which left the match without a timer.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| A final checkpoint crosses the withdrawal | Forbidding the withdrawal once it is sent. A primary that leaves and returns does not know its old withdrawals, and the ledger refuses the ending `Revoked` without a revoke. | The checkpoint's ending is `Moved`. The ledger ends a revoked delegation anyway, and moves the other. |
| Cost on a strict budget | A list costs a write per match: 20 s for 40,000. A bitmap would name delegations without paying for them. Withdrawing all and revoking the silent ones again restarts their deadline. | Ranges with exceptions. One that costs over 4 writes waits for more writers, until 9 blocks or 3.6 s after the revoke. |
| Evidence of a writer | Any input. Seed 111 of the simulator broke P4 with it: a cut ended in one direction, and released bytes from its start. Input that continues for 100 ms. Seed 6076 broke P4 with that too, because congestion spread those bytes. | An echo of a number, or a new connection. The request can wait behind a slow download. |

## Held-back input before the revoke

A cut that opened briefly toward the executor released old bytes, which restarted the 4 s of silence. Without credit, the records then returned after 15.1 s, or later with a standby.
Input after a gap above 2 s now counts as up to 2.3 s older, for 1.25 s or until an echo. A writer that has returned pings again within the remaining 1.7 s.
Requiring the echo was rejected: it can wait behind a slow download, and the writer would lose a match that it reaches. The cost is that two consecutive gaps of 6 s in total now count as silence.

## Results

`client-outage.toml` at a tenth of its matches and budget, with 4 executors and 50 s measured. One run each, on a host with a load of 110 to 180 on 32 cores.
No run had a revert, a lost tick or a violation.

| Variant | Worst time from the cut until a match continued |
|---|---|
| As it is | 10.6 s |
| One delegation per write | 7.8 s |
| With standbys | 13.3 s |
| Both | 12.6 s |
| With standbys, and the busiest executor killed 0.2 s after the clients' return | 10.7 s |

A run with standbys whose kill found no target, and which is therefore invalid, had 14.6 s.

On a strict budget, if about half of many matches return and their numbers alternate, the withdrawal costs a write per match of the smaller half, as the revoke does (bug 172).
