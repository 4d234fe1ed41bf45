# Bug 255: the arena gave no seat to a player whose retried join had paid

- **Found by** a reading of the code.
- **Symptom.** A late join got `outcome_unknown`, and its retry `already_added`, because the match had ended or released the sword. The player got an error and no seat, and the server offered the same slot again.
- **Cause.** `joinRunningMatch` did not handle that code.
- **Fix.** It seats the player, who then also gets the match's result. The code does not belong in `LATE_JOIN_CODES`: those charged nothing, and send the player to a lobby and a second fee.
- **Test.** "seats a late player whose retry finds that the first attempt has paid" in `examples/arena/test/game.test.js`, which injects both errors.
