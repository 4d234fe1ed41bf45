# Bug 497: two voters stopped together

- **Found by** CI. `stops_one_voter_at_a_time_unless_all_are_told_to_stop` signals voters 1 and 3, and expects 3 to keep running. Once, both stopped. 60 repetitions passed.
- **Suspected cause.** `decide_voter_stop`, unchanged since 0.2.0, lets a voter stop if a single poll shows it as not current while three others are. A change of leader or a slow sync can cause such a poll. The failed run left no logs.
- **Open.** Requiring that state for several consecutive polls is untried.
