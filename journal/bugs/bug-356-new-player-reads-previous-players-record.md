# Bug 356: a new player read the previous player's records

- **Found by** an independent test, `recordings/new-player-reads-previous-players-record`.
- **Cause.** A filtered token began with the state at its slot's reset, whose values all precede the reset.
- **Fix.** It begins with a state that its holder could read elsewhere: the one before its first transaction, or else the last committed one. With `fromLatest`, it gets no state that precedes a gap.
- **Rejected.** Starting one entry later still leaks if the owner replaces the record in its second transaction. Hiding the records that precede the reset would show existing ones as absent, and a patch needs their values.
- **Cost.** A player after a reset cannot replay the frames before its first transaction.
- **Raw queries.** The archive took any `After` from the reset on. It now applies the same start to every query, so a follower without a transaction gets each latest state with a `missedCount`.
  A signed cursor would have kept that follower's frames, but needs a secret that all archives share. A hash of the reader's state would be an oracle for small values.
- **Missed updates.** An executor served its tail from any position. A filtered token of a reset slot now continues only from its generation's first subscription on, which the standby learns too.
  On a successor it gets `updates_dropped` instead of the updates before its first open there.
- **Tests.** `no_position_gives_a_new_player_anything_from_before_its_start`, two in the executor's `subscriptions.rs`, and `a_new_player_starts_at_its_first_transaction_or_the_last_committed_state`.
