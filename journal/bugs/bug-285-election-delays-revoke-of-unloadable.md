# Bug 285: a grant that could not load stayed locked for up to 17.3 s

- **Found by** the independent review of the fix of bug 227, which caused it.
- **Symptom.** On a path that drops packets above 500 bytes, and with an election, the records of new matches were writable after 15.7 to 17.3 s in 5 of 6 runs.
- **Cause.** The fix waited 18 blocks for an answer, and the revoke takes 15. That left no time for an election, or for the 4 blocks in which an earlier revoke holds back the next.
- **Fix.** A grant gets 12 blocks again. The case then took 12.9 to 13.5 s in 3 runs, and `leases/slow-downlink-revokes-match --grant` had no revoke in 60 matches.
- **Cost.** Delays of several seconds on the link from the ledger can revoke a new match whose state then arrives, as in simulator seed 1107216. Its trace shows a checkpoint in the revoke's block, and no rollback up to there.
- **Tests.** `ends_successive_stalled_grants_early_enough_for_an_election`; the case `programs/election-delays-revoke-of-unloadable`, whose verdict depends on the machine's load.
