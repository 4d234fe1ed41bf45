# Bug 70: a distant standby never attached

- **Found by** the independent test of executors.
- **Symptom.** At a round trip of 260 ms, a match with `remote_standby` stayed unprotected, and a kill rolled it back.
- **Cause.** One timeout of 1 s covered the connection, the handshake, `OpenStream` and the standby's query, which are at least four round trips. Every attempt had the same timeout.
- **Fix.** The handshake restarts the timeout, and each recent failure of an executor doubles it, up to 4 s. The standby waits 4 s for the ledger, as does the stream of a switch. The wait for a switch's marker follows the measured delay, and only a stream's queue counts as a stall, not its distance.
- **Cost.** A second attempt on a dead executor takes longer. It is made only if there is no other candidate.
- **Tests.** `attaches_a_standby_whose_connection_takes_longer_than_the_first_timeout`; the case `standbys/distant-standby-never-attaches`.
