# Bug 77: 130 replicas locked restarted voters out

- **Found by** the independent test of consensus.
- **Symptom.** With 130 of the allowed 255 replicas, a restarted voter could not connect to the others.
- **Cause.** The peer listener admitted 256 connections, 128 per host, and each replica holds two.
- **Fix.** The limits apply only until a peer has identified itself, which needs a node's certificate unless the listener is on loopback. So nodes behind one address or in one IPv6 /64 cannot exclude each other either.
  A ledger node keeps 765 more file descriptors from its clients.
- **Tests.** `accepts_a_voter_after_more_replica_connections_than_the_listener_admits`, and the case `consensus/replicas-lock-out-restarted-voters`.
