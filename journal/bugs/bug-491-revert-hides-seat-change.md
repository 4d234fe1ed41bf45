# Bug 491: after a revert, a program took a reset slot's new player for the old one

- **Found by** the independent test of the core.
- **Cause.** A reset is on the ledger at once, but the program's disconnect only with the next checkpoint. If the new player opened before that and the match reverted, the successor saw a returning holder of a connected slot, and ran neither handler. The ledger knows neither holders nor the generation of the view.
- **Fix.** The first open of a reset slot waits until no checkpoint that is committed or in flight has the slot connected, as an open waits for its fence. That also covers a fence that commits alone.
- **Rejected.** A generation in the checkpoint needs a new transaction version. Running both handlers after every revert would disconnect players that have stayed.
- **Cost.** In a match with presence handlers, such an open waits up to one checkpoint.
- **Tests.** `admits_a_reset_slots_player_only_once_no_revert_can_undo_the_disconnect`, and `presence/revert-hides-seat-change-from-program`.
