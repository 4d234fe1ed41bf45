# Bug 175: a committed join got `outcome_unknown` beside a finish

- **Found by** the independent check of a history.
- **Symptom.** A repeated `add_keys` reached the ledger just before the match finished. It got `outcome_unknown`, although the ledger had told the SDK that the join was applied.
- **Cause.** The call needs a state with its keys, and had no other answer when the match had ended or had released them.
- **Fix.** It returns the last state that had the keys. Without one, a repetition of an addition that the handle already knew gets `already_added`.
- **What failed.** A first call got `already_added` too, although a refusal says that the call had no effect. Seed 336 of the independent check found that three times.
  Such a call has no state to return, so it gets `outcome_unknown` with a message that says that the keys joined and paid.
- **Tests.** `repeated_join_gets_already_added_before_the_release_of_its_key_commits` and `join_that_has_committed_is_not_refused_after_the_release_of_its_key` cover a release.
  `cli/tests/system/joins_beside_finish.rs` covers a finish, and checks each result against the ledger's balances.
