# Bug 241: an unused connection delayed the report of an unreachable executor

- **Found by** the simulator's P4, in seed 410413 of `309e413d`. It was not reproduced on real processes.
- **Symptom.** While only a client's requests were lost, it reported its executor after 12 s instead of 3 s, and the records stayed locked for over 15 s.
- **Cause.** A connection stays open for 10 s after its last handle. It sent no ping then, but received heartbeats, so it counted as served and kept the whole lease reachable.
- **Fix.** A connection that has pinged continues to do so without a handle. So each one that counts as served shows that requests arrive.
- **Cost.** A ping per second on an unused connection. The executor counts none as a writer's, because that connection has no channel.
- **Test.** `reports_an_executor_that_receives_no_request_although_an_unused_connection_hears_it` (client-core).
