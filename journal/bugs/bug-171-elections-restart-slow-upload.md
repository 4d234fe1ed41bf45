# Bug 171: repeated elections keep a slow upload from ever completing

- **Found by** the review of the fix of bug 49, as a lead.
- **Symptom.** At 70 kbit/s with an election every 8 s, matches of 30 kB neither committed nor ended in 55 s.
- **Cause.** An upload starts again on each new route. Several checkpoints shared one commit, which needed longer than the time between two elections.
- **First fix.** On a slow link, a commit with several checkpoints has at most 0.2 s of it (bug 62).
- **What that left.** One checkpoint that needs longer than the time between two elections committed only once they stopped.
- **Tried, and left out.** A follower's session keeps the parts of an upload, so it could carry one across elections. Two changes:
  1. The follower sends the whole commit if its first parts went to an earlier leader.
  2. An executor with a slow upload stays on a working follower in a new term too, and waits up to 800 ms for a follower's feed before it takes the new leader.

  The case then passed in 1 of 6 runs, and a scripted test of the executor still failed. In a traced run no route lasted the 16 s of the upload. At two of seven elections the renewal was overdue, which ends the preference for a follower. At the other changes the connection to the source had ended, and the trace does not say whether by a restart or a timeout. To stay would need exceptions to the rules that protect the lease, which risks every match of the executor for one checkpoint's delay.
- **Fix.** [Resumable uploads](../resumable-uploads.md), whose parts the voters copy to each other.
- **Tests.** `completes_an_upload_that_outlasts_the_time_between_two_elections`, `continues_an_upload_on_another_voter_only_from_a_copy`, and the case `checkpoints/elections-restart-slow-upload`.
