# Limiting the ledger's state

## Problem

Nothing limited the state. One principal that wrote 64 KiB records at the legal rate filled all five disks at the same moment. Three other paths grew it
without a large transaction: ended delegations kept a private copy of their values, a snapshot wrote a shared value once per row, and each ended name
retained 433 bytes for a day.

## Who pays for a record

| Option | Result |
|---|---|
| Charge by write prefix | Needs no stored owner. But prefixes overlap, and a change of permissions would need a scan of all records. |
| The last writer | A principal at its quota could not update an imported record, although nothing grows. |
| The last writer that enlarged it | Chosen. It costs 4 bytes per record. Old and imported records keep their layout, and have no payer. |

Usage is a pure function of the rest of the state. The migration computes it with `recount_usage`, and the tests compare that with the incremental
value after every block, so a path that forgets a charge fails at once.

## How growth is refused

Every handler checks before its first change, so the obvious design has each one predict its growth. That is the same logic twice, for every present
and future kind of transaction. Instead, the leader runs a transaction on a copy of the state and compares the usage. A copy is O(1), but it makes the
real execution copy its pages again, so this happens only within 64 MiB of a limit. Followers do not check, because a refused transaction is in no block.

The first rule was "refuse if the total grows". It refused deletes, whose receipt is larger than a small record, and a delete that abandons a resumable
delegation, which adds an outcome. So an outcome and a receipt of up to 512 bytes are charged but are not growth. A larger receipt is: a revoke of 4,096
unknown numbers costs 64 writes and retains about 80 KB.

## Allowances

| Option | Result |
|---|---|
| Reserve 512 KiB per delegation | 52 GB for 100,000 matches. |
| Stored reservations per lease and owner | Never exceeds the quota. But an idle lease holds bytes that direct writes are then refused, and taking them back needs an acknowledgement that no uncommitted growth uses them. |
| Derive the allowance from the free bytes, in each feed block | Chosen. It needs no state, so a promoted standby has it with its first block. Direct writes and uncommitted growth can both use the same free bytes, so the sum of the allowances is capped at an eighth of the quota. |

A share by delegation count alone would give a lease with one of an owner's 100,000 matches 10 KB. So half of the pool is divided equally among the leases.

## Copies

A node keeps the states of its last 40 blocks for watches, so even a copy that the next block drops stays for 16 s. Sharing the whole buffer when a
checkpoint changes nothing would fix only the reported case: one changed byte would copy 512 KiB again. Values are therefore allocated singly, and shared,
once a delegation has more than 8 KiB and more than 128 bytes per record. Below that, one buffer is faster, and a copy costs no more than twice what the
transaction paid for. A finished delegation with such values stays for 40 blocks, so that a new one shares them instead of copying them twice through
the record map. A snapshot stores each shared allocation once.

## Measurements

One run each, on a shared 32-core machine, with the `dev` profile.

| 100 delegations of 8 x 65,000 bytes, each started 15 times | Backup | Memory of a ledger node |
|---|---|---|
| Before (release build) | 52 to 833 MB | 170 to 1,580 MiB |
| After | 52 to 53 MB | 180 to 260 MiB, and 355 on one node |

`LEASEHOLD_SOAK_SECONDS=600 cargo test -p leasehold --test system quotas::serves -- --nocapture` keeps one principal at a quota of 8 MiB and one executor
at a capacity of 4 MiB, with 150 attempts per second to grow by 64 KiB. In 10 minutes 66,532 were refused. Other principals finished 745 matches, and
none of their matches reverted.

| At | The principal's usage | The executor's bytes | Largest ledger process | Executor process | Largest data directory |
|---|---|---|---|---|---|
| 1 minute | 9,026,437 | 4,129,208 | 141 MiB | 37 MiB | 25 MiB |
| 10 minutes | 9,013,741 | 4,129,208 | 143 MiB | 37 MiB | 26 MiB |

The usage is 7.6% above the quota, because direct writes and uncommitted growth used the same free bytes. A quota below 512 MiB can be passed by up to
64 MiB in this way.
