# Bug 186: requests on a connection without responses kept the records locked

- **Found by** the simulator's P4, once it timed a hand-back from the cut of the clients.
- **Symptom.** While only the executor's responses were lost, a reported delegation was still not revoked after 15 s. And a writer whose cut had ended stayed silent for another second, in which its delegation was revoked.
- **Cause.** The executor takes any byte after a ping for a writer's contact. A stall held only transactions, while reads and reports to a standby still left.
- **Fix.** A connection that has received nothing for 1.25 s holds all of its output. The next input releases that, with a ping.
- **Cost.** A release of a slot, or a request for a checkpoint, now also waits for the stall's end or for a new connection.
- **Test.** `sends_nothing_to_an_executor_that_it_does_not_hear_and_pings_once_it_does`.
