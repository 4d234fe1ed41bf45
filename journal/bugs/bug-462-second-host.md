# Bug 462: the sink never tried a second host, and waited for a frozen server

- **Found by** an independent test of the sink, after a replica's promotion.
- **Cause.** One timeout covered all hosts, and no statement had one on the client.
- **Fix.** Each address gets 10 s, or `connect_timeout`, with its handshake. Each request gets 35 s, and then the sink connects again.
- **Test.** `history/sink-never-tries-second-host`, `history/sink-waits-for-frozen-server` and `history/frozen-connection-stops-sinks`.
