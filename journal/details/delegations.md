# Delegations: details at `87d9b86c`

Constants, internal orderings and past runs that [the manual](../../docs/reference/delegations.md) leaves out. The code takes precedence.

## Transactions

A record's version is `HEIGHT.INDEX` of the ledger transaction that last changed it, or
`dDELEGATION.SEQUENCE` on an executor. A version never repeats, so an executor's version does not match
on a successor. A join that pays into a record of the match gives that record and the added ones an executor's version, with a sequence above 2^52.

### Recovery

After a lease's expiry, or the deadline of an [automatic revoke](../../docs/reference/connections.md#an-unreachable-executor), the delegation is `recoverable` by the process that was its last primary.
Once that has a live lease, it commits everything that it had applied, in a successor that starts and ends in one block: as `finished`, `timed_out` or `revoked` if that was due, and otherwise as `moved`.
The records stay writable until then. Meanwhile handles are `recovering`, and report no outcome.

| The rollback becomes final when | Note |
|---|---|
| The executor has had no lease for `recovery_timeout` | 0 by default, 8 s with a standby, and at most 300 s. A dead executor's rollback is reported that much later. |
| Anyone changes or delegates one of the keys | That abandons the match, as usual. |
| The delegation is resumed, revoked, closed or reassigned | `auto_resume` waits for the recovery. `resume`, and a `replay` that can succeed, do not. `reassign` waits only for an executor that has a lease. |
| The executor restarts, or cannot send the state | With a standby, also if it had not loaded the delegation yet |
| The owner lacks the permission or the quota for a resume | |
| 5 minutes have passed | |

### Reassignment

| Case | Result |
|---|---|
| No executor has room, or the block is full | The delegation is *reserved*: its records stay locked, and the next blocks try again. |
| It has been reserved for 10 blocks (25 less `lease_ttl_blocks`) | Its records are writable, and it is resumable. |
| The owner revoked it, or revokes or closes it while it is reserved | It is not reassigned. |
| Three successors in a row reverted within a minute each | It is not reassigned, because it may be what crashes the executors. |

Reassignments cost what one batch of resumes does, 64 per write, however many clients own them.

## Writer slots

Each writer uses one of a delegation's 64 slots, and numbers its transactions there, so none applies twice.
Opening a slot *fences* its previous holder, which gets `displaced` and does not reopen by itself, also not on a successor.
So a new holder's open waits for its fence to commit: a block or two, or a whole ledger outage. A slot's first holder in a delegation without a predecessor
does not wait, nor does one that reconnects, follows a successor, or follows a holder that closed its handle. An open that arrives late fences no later holder.

The ledger records where a holder's transactions end, so that one that lost its connection still learns each outcome.
That uses one of the delegation's 1,024 *slot epochs* when a holder is fenced, crashes, or has reconnected. A holder that
closes its handle without any of these uses none. Beyond the limit an open fails with `too_large`; a successor starts with 1,024 again.
The last 256 are reserved for the owner, and for slots that have used fewer than two since their last reset, so that one player cannot lock out the others.

## Tokens

The rates count all connections and tokens of a slot since its last reset, and refused transactions too. A slot or an observer's token also gets
8 MiB/s of snapshots. Observers' tokens open up to 1,024 channels per delegation, of which one token gets 768. A slot's tokens open 4 beside the slot.
At a limit, an open replaces its token's channels that have been silent for 3 s, and a handle that reconnects keeps trying.
