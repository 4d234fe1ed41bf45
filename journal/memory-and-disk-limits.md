# Limits on memory and on disk

## Problem

[One limit](state-limits.md) bounded all charged bytes, and a node needed twice that much memory. With [the store](record-store.md), records and ended matches take only disk.
The default of 16 GiB then refused 500 million records (58 GB), and its quota of 8 GiB a day of 200,000 matches (bug 304). Raising it alone would have let delegations outgrow the memory.

## Options

| Option | |
|---|---|
| Keep the old limit for the memory, and add one for the disk | An operator's quota of 500 MiB would silently stop bounding that principal's records. |
| One limit, with disk bytes at a lower weight | No figure could be compared with a machine's size. |
| Keep the old limit for the whole state, and add one for the part in memory | Chosen. Every existing setting keeps its meaning, and the lower of the two bounds the memory. |

- **No new counters.** `Usage` is in the header and in every account, whose layouts are released. From block version 6 on, each charged map in memory counts as `delegations`, so the memory is `delegations` plus `receipts`. The first such block moves the existing charges.
- **The defaults of the parameters cannot change**, because a genesis without them would get another hash, and `init` compares them. So that block also raises limits that have the old defaults. A chain that had a greater one keeps it for its memory.
- **Allowances** come from the memory limit, and stay below the ceilings of both. A write of records passes at a full memory limit.
- The default in memory stayed 16 GiB. 12 GiB would leave more page cache, but would cut the checkpoints' copy quota to 140 MiB, and 40,000 recorded matches copy about that much per block.

## What else assumed 44 blocks

- A change set now lives until a snapshot covers it and has become the restart point. The leader stops repaying the copy debts while the sets exceed 44 blocks' quota, and a snapshot is due at an eighth of that.
  With only that bound, `limits/listings-exhaust-ledger-memory` timed out: at its small limit a set waits for up to two snapshots, so the writes paused in steady state. The bound is at least 88 full blocks.
- A listing's state keeps the sets that its version of the store lacks. They count toward the eighth of the memory limit that listings have, once for each version. Its files are estimated at 16 times the later changes, and may take a quarter of the whole limit.
