# Bug 171: repeated elections keep a slow upload from ever completing (partly fixed)

- **Found by** the review of the fix of bug 49, as a lead.
- **Symptom.** At 70 kbit/s with an election every 8 s, matches of 30 kB neither committed nor ended in 55 s.
- **Cause.** An upload starts again on each new route. Several checkpoints shared one commit, which needed longer than the time between two elections.
- **Fix.** On a slow link, a commit with several checkpoints has at most 0.2 s of it (bug 62).
- **Remains.** One checkpoint that needs longer than the time between two elections commits only once they stop. Its transactions stay applied, and a revoke would roll them back.
- **Not tried.** A follower's session already keeps the parts that it forwards. The executor could stay on it, if it sent them again to each new leader. That needs a new rule for unconfirmed parts in `ledger-core`, and does not help when the follower itself restarts.
- **Tests.** `commits_every_match_at_70_kbit_per_s_with_an_election_every_8_s`. The case `known/elections-restart-slow-upload` is an expected failure.
