# Bug 330: an executor that heard only the owner disconnected its players during a ledger outage

- **Symptom.** An executor lost its players, and the ledger paused 1.5 s later. All slots disconnected.
- **Cause.** Hearing the owner shows that the executor is reachable, so only the players' reports excused their silence. Reports need the ledger, and the suspension begins later than the timeout.
- **Fix.** While no player of a match is heard, a timeout needs a recent block, and waits 4.5 s after an interruption of the feed. A run of slow blocks is one interruption, or no slot would ever disconnect.
- **Tests.** `counts_no_silence_of_all_players_while_no_report_can_arrive`, and the case `presence/cut-during-ledger-outage-disconnects-players`.
