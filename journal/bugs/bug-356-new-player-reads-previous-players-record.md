# Bug 356: a new player read the previous player's records

- **Found by** an independent test, `recordings/new-player-reads-previous-players-record`.
- **Cause.** A filtered token began with the state at its slot's reset, whose values all precede the reset.
- **Fix.** It begins with a state that its holder could read elsewhere: the one before its first transaction, or else the last committed one. With `fromLatest`, it gets no state that precedes a gap.
- **Rejected.** Starting one entry later still leaks if the owner replaces the record in its second transaction. Hiding the records that precede the reset would show existing ones as absent, and a patch needs their values.
- **Cost.** A player after a reset cannot replay the frames before its first transaction.
- **Test.** `a_new_player_starts_at_its_first_transaction_or_the_last_committed_state`.
