# Bug 542: a client with a round trip above 1 s never reached the ledger

- **Found by** the independent test of the core. Every request failed with `unavailable`.
- **Cause.** Each attempt to connect got 3 s, and TCP, TLS and WebSocket need three round trips.
- **Fix.** After a timeout, a node's attempts alternate between 3 s and 9 s, in opposite phase for neighboring nodes.
- **Test.** `gives_some_handshakes_more_time_after_a_timeout`, `connections/distant-client-never-reaches-ledger`.
- **Cost.** After an outage, half of the nodes can be reconnected a few seconds later.
