# Bug 410: the final `state` was stale without a warning

- **Found by** the independent test of payments. A blocked spectator's match ended after dropped updates, and its score stayed at 1330 of 1600.
- **Cause.** The read that replaces the state cannot succeed after the end, and its failure was discarded.
- **Fix.** `updates_dropped` follows `ended` while the state is stale.
- **Test.** `sdks/python-final-state-stale-after-dropped-updates`.
