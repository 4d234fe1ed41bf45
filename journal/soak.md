# The soak

## Problem

`bench` records memory and disk by minute, but judges neither, and has no presence, messages, fees or readers of recordings. `tests/soak` runs it
beside a TypeScript load with those features, on 14 nodes with a fault every 30 s. Retentions are 3 minutes, so that 45 minutes reach a steady state.
The verdict compares each node's medians of the last two thirds, and allows the growth of the charged state and a tolerance.

## What the trials changed

| First design | What a trial showed | Now |
|---|---|---|
| Resident memory, with a tolerance of 5% | It is a high-water mark, because nodes keep freed memory. On a busy host a replica went from 790 to 904 MiB, and an executor from 61 to 107. With a counting allocator, executors held 12 to 17 MiB throughout 20 minutes, and a voter 290 to 410. | Nodes with odd numbers return freed memory, and get 5%. The others keep the default, and get 15%. |
| 200 bytes per recorded tick | The recordings' database grew linearly for the whole run, to 62 MiB for 4 MiB retained, which is less than one memtable. At 10 MiB/s it stayed between 270 and 710 MiB for 150 MiB retained. | 12 kB per tick |
| The greatest disk use of each third | A compaction doubles that database for seconds. | The median |
| The archives' own sizes explain their disks | A retention that does not work would explain itself. | Only the charged state does |
| Restarts of any node | A restart hides a leak. | Only the last node of each role restarts. The others are paused. |
| The feed's consumers of `bench` | They list heights from the whole run, which are no longer retained. | Two mirrors in TypeScript |

## Limits

- In 15 minutes about 15,000 matches end. A voter's tolerance of about 32 MiB so hides a leak below 2 kB per match, and an executor's of 8 MiB about the same. `loads/memory-under-churn` allows executors 100 bytes.
- An executor's open files follow its players, and their median over 200 s varied from 95 to 144. The tolerance of 20 is close to that noise.
- The data directories are in a tmpfs. It has no TLS, no proxy and no sink.
- The leaks that the verdict is shown to detect are synthetic: `checks/soak-detects-each-kind-of-growth`.

[Long runs](long-runs.md#the-parts-of-cirelease-for-020) has the results.
