# Long runs since `310bec8`

All ran on one 32-core machine beside other work, at load averages of 25 to 130. So they test correctness, and give no figures.

| Check | Commit | Result |
|---|---|---|
| `faults/`: `quick`, `unusual-matches`, `all-voters`, `congestion`, `executors`, `followers`, `leader`, `random-standbys`, `random`, with `--share-cores` | `f4c10b3` | Pass |
| `faults/outage`, likewise | `f4c10b3` | No violation or revert. It ran 97.01% of its ticks, and its limit is 97.2%. |
| Simulator, 18,000 seeds from 400000 | `309e413d` | 6 fail: four with the symptom of bug 226, and two [leads](open-work.md#leads) |
| Simulator, 4,000 seeds from 800000 | `ebc0d456` | Seed 802237 fails: a healthy executor does not return a revoked delegation. That is a symptom of bug 226, but was not traced. |
| Independent check, 150 matches, seed 336 | `f2075df4` | 37 of 38: three first joins got `already_added` (bug 175) |
| Independent check, 150 matches, seeds 336 and 353 | `ebc0d456` | 38 of 38 |
| Upgrade from `310bec8` under load, and from its crashed directories | `f4c10b3` | Nothing committed is lost |

[The simulator's journal](simulator.md) has the run of the injected bugs.
