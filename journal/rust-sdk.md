# The Rust SDK

Timings are from a 32-core virtual machine that other work kept at a load of 40 to 130. Only the differences that repeated count.

## Reporting a failure only when it is true

A refusal answers one copy of a transaction. After an election, an earlier copy may still be in a block. So the SDK counts the
unanswered copies of each signature, and while there is one it sends only the same bytes. It believes a refusal once the receipt
is absent at `valid_until_height`. The validity is 25 blocks, because that is how long such a refusal is withheld. No copy is sent
before the node's handshake, or each attempt to reach a dead leader would create doubt.

The same rule was missing one level up. `delegate` has steps after the grant, and a refusal in one of them read as "no fee was
charged". A black-box check found that in the TypeScript SDK; the Rust SDK had it in two rarer paths. They now give `Incomplete`.

## One path for every ending

A handle without a healthy channel polls its delegation once per block, and the committed slot count classifies everything. The
executor's own end notice only triggers that poll. A shortcut from the notice would save one local read, and be a second copy of
the logic on which P1 depends.

One case needs more. A holder that is displaced while disconnected does not know which of its last transactions were applied, and
if the new holder is idle, no checkpoint ever records the new epoch. The handle therefore opens once as an observer, and treats the
ledger's count as final when the committed sequence reaches the one that it saw.

## After a rollback, the handle refuses

Options: continue on the successor and send a notice, or refuse until the application acknowledges. With the first, a tick that was
computed from lost state can be submitted before the notice is read, and lands on the successor. That duplicates an item, so the
handle refuses.

The test application (`crates/cli/tests/economy`) at first did not detect a server that ignored its rollback: later ticks overwrote
the inconsistent records before a checkpoint showed them. Each tick now also adds a fee to the pool, which makes the error
permanent, and the same mutation fails the default run. That version passed 10 minutes with 168 faults: 2,221 matches, of which 270
continued on a successor and 45 ended in a conflict, 608 crashes of the payout service, and 268 repeated payments refused.

## Replay

- **When the buffer is full,** new transactions are refused. Dropping the oldest would keep the match running, but silently turn
  the next failure into a rollback. At half of the limit the handle requests a checkpoint.
- **Whether a replay is sound** is one comparison: the greatest sequence that the handle has seen must be the committed sequence plus
  its own lost transactions, and the successor must still be at the committed sequence.
- **Version guards** name a delegation, so they would all fail on the successor. Removing them would be unsafe if another writer
  interleaved, so they are rewritten to the versions that the replay produces.

### The replay burst

Wrong guess: recovery would be limited by ledger round trips. It is not: 5,000 handles need 79 resume transactions and under 20
queries, and 24 to 55 ms of one core, scripted ledger and executor included. But in `storm`, every handle sent its whole buffer the
moment that it opened: some 80 ticks of 800 bytes from each of 6,680 matches.

| In the second of the resume | Generator's p99 scheduling delay | p99 ack |
|---|---|---|
| Whole backlog at once | 248 ms | 344 ms |
| Paced | 5 ms, as in other seconds | 172 ms |

The first row is from the full scenario, and the second from one with only the kill; one run each. The paced version also yields after
two reads of one socket; the two changes were not measured apart. The remaining 172 ms is probably the resumed matches' own new ticks,
which wait behind their backlog and are a sixth of all matches. The report does not separate them from bystanders.

A fixed byte budget per connection was rejected on paper: at a 40 ms round trip it would never catch up with the live ticks. Instead each
handle starts with 512 bytes in flight, which doubles every 200 ms until nothing waits.

## Deciding to revoke

The rule is 3 s of silence and a renewal since. Three cases need more:

- The client was paused. A late timer tick discards the silence.
- The client was cut off from everything. It must have had answers from the ledger for 1.2 s of the silence.
- The executor accepts connections but receives no requests. The first version counted the handshake of each reconnect as a sign of
  life, and never revoked. A scripted test found it. Now only a connection that answers requests, or a suspended executor, counts.

At first, more than 64 delegations always used one `RevokeLease`, because a list of 5,000 costs 5,000 writes under the strict budget. But it
names all of the owner's delegations on the lease. One cut-off process thus ended the healthy matches of the others, which by default do
not resume. Now the client reads the budget first, and uses `RevokeLease` only if a list is slower than under the default budget.

About 6,000 matches of one client were cut off from their executor, on a saturated ledger, in three alternating runs each:

| Revoke | Writes | `writable_s` | `resume_s` |
|---|---|---|---|
| `RevokeLease` | 1 | 4.29, 4.24, 4.27 | 5.13, 5.10, 5.10 |
| By number | about 95 | 4.25, 4.29, 4.30 | 4.91, 5.13, 5.13 |

## Reads under overload

A read that is unanswered after 200 ms goes to another node. In a run that was starved of CPU, read p99 reached 7 s, and the SDK
copied each waiting read again and again, which can only add load. A node that still answers other reads now keeps the ones that it has, and only gets no new ones.
The gain was not measured by itself.

## Cost per transaction

A handle's transactions are in one byte log with three cursors, applied ones are ranges of numbers, and a healthy handle has no timer.
One lock guards a client, and all connections of a thread share one read buffer.

The core alone, without lock or sockets, with handles in random order and cold caches. Nanoseconds to build and submit, plus to process
the acknowledgement; the median of five alternating runs, each the best of 20 rounds:

| | 50 patches, 20,000 handles | The same with replay | 1 patch, 5,000 handles |
|---|---|---|---|
| First version | 586 + 254 | 1,132 + 390 | 44 + 9 |
| Hot fields adjacent (`repr(C)`) | 770 + 250 | 987 + 283 | 32 + 8 |
| And one append for a patch's four header bytes | 676 + 278 | 1,024 + 305 | 32 + 7 |

Runs of one binary differed by up to 70%, so the first column shows nothing. The layout won the replay column in this series and, on the
acknowledgement side, in an earlier one, and is kept. The patch shortcut is within the noise, and was removed.
At these costs 20 million updates a second take 0.4 to 0.6 cores, and 7.5 million single-update transactions 0.3.

## A rollback whose checkpoint is gone

The ledger drops a reverted delegation's values after 10 minutes. Both SDKs then read the ledger's records and labelled them
as the checkpoint, although an item could have been sold since. Keeping the values for the 24 hours of an outcome would hold
every reverted match in memory 144 times as long. The records' versions cannot prove that they are unchanged, because a deleted
record has none. So the handle fails the lost transactions with `CheckpointExpired`, which has no state, and closes.

## Slot epochs of short-lived clients

Each open began a slot epoch, and a delegation has 1,024, so the 1,025th `leasehold apply` failed. An epoch's end is needed only by
a holder that has unanswered transactions. Considered and not built:

- Forgetting the oldest epochs. A holder that is cut off during 1,024 later opens would get no outcome, and an older SDK would
  index the list wrongly.
- Moving the delegation to a successor at the limit. Its number would change under a script.

A holder that needs no end now sends `Release`, and the next one continues its epoch. Three details were not obvious:

- A delayed `Open` of the released holder would look like a new holder's and fence the real one. So only a holder's first open is released.
- A process exits right after it drops its client. The connection therefore writes its last output when its task is dropped.
- Concurrent commands fenced each other, which still used an epoch each. They now open with `OpenIfVacant`, and release the slot before they wait for a commit.

One token's holder could also use all epochs, after which the game server could not attach. The last 256 are now reserved.
