# Quotas: details at `87d9b86c`

Constants, internal orderings and past runs that [the manual](../../docs/reference/quotas.md) leaves out. The code takes precedence.

## What is charged

A checkpoint does not charge a value again. A predecessor that is kept stays charged for the values that it changed, beside its successor, so leave room for that
after a revert. A new delegation of an ended one's records does not charge the others again, if both have more than 8 KiB.

| `delegations` | 768 bytes, and per record its value, twice its key and 64 bytes | The owner | It ends. Then 16 s more if its values exceed 8 KiB, and 10 minutes more if it was reverted or resumed. A move keeps it only within 10 minutes of a revert's resume, and only below the limits. |

## At a limit

An executor does not ask the ledger before it applies. With every commit and renewal, the ledger gives it an *allowance* for each owner: the bytes by which
that owner's delegations may exceed their committed charge. It also gets one for the chain's limit, which its owners share. The allowances of all executors
add up to the free bytes of the quota, but to no more than an eighth of the quota or 64 MiB, whichever is greater. While more bytes are free, each owner also
has 512 KiB on each of its executors that no other owner can use, so that any match can reach its size limit. Direct writes can use the same free bytes
meanwhile, so the usage can pass a limit by that much, and by at most the limit itself. When an allowance shrinks, as when other executors gain matches,
its executor commits the excess at once. Until then the earlier allowance stays reserved, so other growth can be refused below the limit.

An executor cannot know whether a finish's credits create records. They may therefore also use a reserve beyond each limit, of a sixteenth of it and at least 32 MiB.
Only what they really add to the state beyond the limit uses it up, so payouts to existing, unlocked wallets do not. Once it is used up, a finish with credits gets `quota_exceeded`
at that limit. The next new delegation restores it.

## Sizing

Blocks [copy at most](../../docs/internals/scheduling.md#time-and-memory) a fixed part of the limit in memory, so a low limit also slows changes to large records.
On smaller machines, lower the limits to match. The log stays below about five times `snapshot_interval_bytes`, plus the size of the state while a peer catches up.

### Measured

With 200,000 matches that fill the budget (`million-players`), a voter took 5.0 GiB, and wrote 24 MB/s for about 7 MB/s of blocks.
A simulated day of 200,000 matches of one record each ended 16 million, which were charged 7.3 GiB and took under 300 MiB of memory.
