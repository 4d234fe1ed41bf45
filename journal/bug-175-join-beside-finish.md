# Bug 175: a committed join got `outcome_unknown` beside a finish

- **Found by** the independent check of a history.
- **Symptom.** A repeated `add_keys` reached the ledger just before the match finished. It got `outcome_unknown`, although the ledger had told the SDK that the join was applied.
- **Cause.** The call needs a state with its keys, and had no other answer when the match had ended or had released them.
- **Fix.** It returns the last state that had the keys. Without one it fails with `already_added`, which says that the request joined and paid once.
- **Tests.** `repeated_join_gets_already_added_before_the_release_of_its_key_commits`. `committed_join_has_a_definite_result_beside_a_finish` covers the finish, but the old code usually wins its race.
