# Bug 411: a returning spectator was not told that the successor had ended

- **Found by** the independent test of leads: `relays/returning-spectator-misses-successors-end`.
- **Cause.** After the end of the spectator's own delegation, the relay waited for a live successor.
- **Fix.** Meanwhile it asks for the name's latest delegation once per block, and reports a later one that is resumable, with `updates_dropped`.
- **What failed.** Taking that end from the relay's own handle, which reports none for a delegation that had ended before it started.
- **Test.** `returning_spectator_learns_that_the_successor_has_ended`.
- **Cost.** One query per block and match, while such a spectator waits.
