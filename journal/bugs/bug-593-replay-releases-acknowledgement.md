# Bug 593: a replay released a deferred acknowledgement before its update

- **Found by** the independent test of the clients' fixes. After dropped updates and a crash, a Python server overwrote a committed move.
- **Cause.** The C library reported deferred acknowledgements at any new state, but a successor's first state precedes the replay.
- **Fix.** It discards those of the replayed transactions. The successor repeats them after their updates.
- **Test.** `defers_a_replayed_acknowledgement_until_the_successor_repeats_it`, `sdks/replay-releases-acknowledgement-before-its-update`.
