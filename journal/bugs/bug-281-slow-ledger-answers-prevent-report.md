# Bug 281: a client with slow answers from the ledger reports no unreachable executor

- **Found by** a sweep of the simulator: seed 1001144 of `1cdb9f88` broke P4.
- **Symptom.** The only writer of a delegation had a saturated link of 4 kB/s from 25.4 s to 40.3 s, and lost its executor at 26.7 s. It had sent no report 15 s later.
  On real processes, a writer whose round trip to the ledger is 2.5 s leaves its records locked for all of the 30 s that the case observes. With 0.3 s, the delegation ends after 4.8 s.
- **Cause.** `Lease::handle_tick` in `client-core` takes an executor for unreachable only after answers about its lease that span 1.2 s, and starts again when the last is older than `MAX_LEDGER_ANSWER_AGE`, 2 s.
  One such query is pending at a time, so a round trip above 2 s never qualifies. In the seed, the two queries took 4.9 s and 8.0 s. Each was repeated on another node every 0.9 s, which lengthened the queue.
  Bug 187 differs: there the handle does not notice the loss. Here it was `reconnecting` after 0.3 s.
- **Fix.** A late answer no longer restarts the observation. The first one postpones the report by 2 s, so that a client whose own link was cut gives its executor connection time to recover.
  A false report on a congested link now costs less, because the executor [withdraws its revoke](../withdrawn-revoke.md) when the writer returns.
- **Limit.** The report needs two answers, so round trips of 4.9 s and 8.0 s, as in the seed, still exceed the 15 s.
- **Tests.** `reports_a_silent_executor_although_every_ledger_answer_is_late`, `postpones_its_report_after_an_outage_of_its_own_link`, and the case `revokes/slow-ledger-answers-prevent-report`.
