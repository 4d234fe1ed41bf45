# Replacing a running match's program

## Problem

A revoke and a `resume --program` unlock the records in between (bug 292). The new program also had no place to convert them.
A switch on the executor alone is not enough: it is applied state, so a revert must redo it, a failover must not, and the ledger must keep whichever module a successor may need.

## Design

The terms name the new program at once, and keep the previous one until a checkpoint has the result. The migration is one transaction of the log.
A checkpoint reports a success exactly if its sequences include that transaction, so the state and its program commit together.

| Choice | Alternative | Why not |
|---|---|---|
| A checkpoint has the upgrade's number, and only until it has committed | Each checkpoint names its program | That is 32 bytes in every checkpoint of every match, and a second attempt with the same hash could take the first one's failure. |
| One pending replacement per name | A later request overwrites the target | The executor may have switched to the overwritten one, so the ledger would have to keep any number of modules. `resume --program` does overwrite it, since no executor can commit for a resumed delegation. |
| A failure is not in the log | A log entry | It changes nothing. The ledger either has it before a promotion, or refuses that checkpoint, and the standby then tries again. |
| A second export, which is optional | A special slot in `leasehold_call_v1` | A deployed module would take it for an input. |
| Upgrades have their own queue, behind the ticks | The timer's next run | A period can be hours, or absent. In the ticks' queue, thousands of migrations that are due at once would precede every later tick. |
| A match that is resumed with a pending upgrade runs nothing before it | The old program runs until the new one has compiled, as after a promotion ([bug 318](bugs/bug-318-failover-stops-match-during-replacement.md)) | That program may be the one that failed. |

The primary waits for its standby's compilation for at most 20 s, because another owner's module in the group can delay it.

## Results

| Run | Result |
|---|---|
| The case `programs/replacement-unlocks-records` with `MATCH_COUNT=4000`: three executors, one of them killed after 0.5 s, on a host with a load of 160 on 32 cores. One run. | The command took 6.5 s. Each match had one migration, and no record was unlocked. |
| The same with `--control`, which kills nothing. Two runs. | 0.8 and 1.0 s, and no missed tick |
| Both with `MATCH_COUNT=10000`, at a load of 45. One run each. | 6.7 s with the kill, and 1.0 s with no missed tick without it |
| 300 seeds of the simulator | All pass. 306 successors started with a pending upgrade. |
| The simulator with `upgrade-forgotten-by-standby`; with `upgrade-skipped-after-resume` | Seed 28 fails; seed 9 fails |
