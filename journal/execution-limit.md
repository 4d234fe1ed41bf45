# Credits that the nodes can execute in time

## Problem

With [patterns](record-patterns.md), `live-game` had 37,500 checkpoints per block, but the ledger's 15 cores could not execute them between the credits and the seal. Blocks were 415 to 430 ms apart and committed
85 to 105 ms after the seal, which shortened the next credits. While one follower was down, the commit took 34 ms. So the delay is processor time, and it feeds itself.

## The limit

The leader times its own execution. Beyond the guaranteed shares, it credits only the writes that it can execute from 50 ms after the previous commit until the seal. Two thirds of a round always get credit,
so no delegation skips twice, and a round of several blocks is not limited.

One run each, on 32 otherwise idle cores, but not on the same machine. "Withheld" is the time that the host withheld, in seconds.

| `live-game` | Withheld | Checkpoints per block | Lag | Join | Direct write |
|---|---|---|---|---|---|
| Patterns, and longer steps of an executor that is late | 13 | 37,500 of 75 B | 1.07 s | 1.43 s | 0.75 s |
| Also the limit, with a fifth in reserve | 62 | 32,600 of 80 B | 1.03 s | 1.17 s | 0.59 s |
| Also skipping by age alone, and [sleeping workers](worker-threads.md) | 82 | 31,400 of 86 B | 1.25 s | 1.34 s | 0.77 s |

## What failed

- **The reserve.** The guess was that a skipped checkpoint saves its time. But the next one has nearly twice the changed fields, so 9% fewer writes carried 13% fewer checkpoints and took the same processor time.
  `trace-struct` then had 35,700 per block, committed 16 ms after the seal, and had a lag of 0.86 s. The limit now has no reserve.
- **Skipping by age alone.** A large checkpoint that was taken early and then skips has the worst lag, so age seemed the better order. But the largest ones, which restart a match, do not grow while they wait.
  Without the preference for small ones, the same writes carried fewer. It now applies whenever credit is short.
- **That preference when all fit.** It sorts small checkpoints into the same commits, which are then charged for 64 delegations per write instead of their bytes. About 2% of the writes were lost that way.

Credits before the previous commit were not built. A delegation has one checkpoint in flight, so at this load every one waits for that commit anyway.

## A follower's previews

A follower that misses one preview executes the whole block after the seal. Previews went only to followers that had synced the previous block. They now also go to one that has executed it. The gain was not measured by itself.
