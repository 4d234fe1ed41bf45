# Bug 128: the HTTP API cuts off a client that reads steadily

- **Found by** the independent test of the SDKs and the HTTP API, on `310bec8`, to which line numbers refer.
- **Symptom.** A client reads one default listing page (5.6 MB) at 100 kB/s, pausing at most 0.7 s. The node closes the connection, and the body is truncated (3.9 and 5.4 MB). Read, not run: event streams and /v1/socket use the same code.
- **Cause.** crates/ledger/src/http/connection.rs, `poll_output` (WRITE_TIMEOUT, line 36), times how long the socket is not writable. Linux reports writability only when a third of the send buffer (up to 4 MiB) is free.
- **Fix.** The timeout is in the socket, below TLS, for HTTP, WebSocket and the binary protocol. A blocked write is attempted once a second without waiting for writability, and succeeds as soon as the client has accepted anything.
- **Tests.** `times_out_a_write_only_after_the_peer_stops_reading` in `net/src/socket.rs`, and the case `connections/http-closes-steady-slow-reader`.
