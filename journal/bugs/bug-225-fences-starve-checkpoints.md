# Bug 225: a stream of fences postponed joins and checkpoints

- **Found by** the independent review of the fixes of standbys and joins. The fix of bugs 148 and 25 had widened it.
- **Symptom.** Players reopened slots about once per block. `add_keys` then waited for the periodic checkpoint, and with an interval of 60 s ended in `outcome_unknown`.
  With one join per second too, a match with an interval of 1 s committed no transaction for 33 s of 35 s.
- **Cause.** A fence precedes every other checkpoint of a live delegation, and above 64 milliwrites it commits alone. Fences and explicit checkpoints share one rate limit, and
  the fence always took the token. Only that limit left a turn to the periodic checkpoint, and every addition or release refills it.
- **Fix.** A fence alone that precedes a due checkpoint sets `is_postponed`, until the next complete checkpoint starts. Meanwhile a fence makes the complete checkpoint
  due as an explicit one, and commits with it. So at most one fence precedes a due checkpoint, whatever the rate limit holds.
- **Rejected.** A separate rate limit for fences. A fence whose commit takes a second, as on a slow link, would always find a token.
- **Cost.** While credit is short, a second open within one checkpoint's wait also waits for the credit of that checkpoint, ahead of periodic ones. This was not measured.
- **Tests.** `commits_due_checkpoints_while_every_block_has_a_fence`; the case `checkpoints/fences-starve-joins-and-checkpoints`.
