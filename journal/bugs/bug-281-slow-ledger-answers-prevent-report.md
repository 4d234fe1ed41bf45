# Bug 281: a client with slow answers from the ledger reports no unreachable executor

- **Found by** a sweep of the simulator: seed 1001144 of `1cdb9f88` broke P4.
- **Symptom.** The only writer of a delegation had a saturated link of 4 kB/s from 25.4 s to 40.3 s, and lost its executor at 26.7 s. It had sent no report 15 s later.
  On real processes, a writer whose round trip to the ledger is 2.5 s leaves its records locked for all of the 30 s that the case observes. With 0.3 s, the delegation ends after 4.8 s.
- **Cause.** `Lease::handle_tick` in `client-core` takes an executor for unreachable only after answers about its lease that span 1.2 s, and starts again when the last is older than `MAX_LEDGER_ANSWER_AGE`, 2 s.
  One such query is pending at a time, so a round trip above 2 s never qualifies. In the seed, the two queries took 4.9 s and 8.0 s. Each was repeated on another node every 0.9 s, which lengthened the queue.
  Bug 187 differs: there the handle does not notice the loss. Here it was `reconnecting` after 0.3 s.
- **Open.** The rule keeps a client from blaming the executor for its own link. A queue that delays the ledger's answers by seconds delays the executor's too, so a longer age would report
  executors that work, and an automatic revoke on a congested link can revert a match (bug 62). It would not have been enough in the seed either: the client sent no transaction from 30.0 s to 40.3 s,
  and its last ones took 10 s to be answered. No change was tried. A fix must compare the executor's silence with the ledger's measured round trip, and keep repeated queries from filling the link.
- **Workaround.** `revoke` by the owner or an administrator.
- **Test.** The case `revokes/slow-ledger-answers-prevent-report` is expected to fail.
