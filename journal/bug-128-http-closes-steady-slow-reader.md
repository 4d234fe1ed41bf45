# Bug 128: the HTTP API cuts off a client that reads steadily

- **Found by** the independent test of the SDKs and the HTTP API, on `310bec8`, to which line numbers refer.
- **Symptom.** A client reads one default listing page (5.6 MB) at 100 kB/s, pausing at most 0.7 s. The node closes the connection, and the body is truncated (3.9 and 5.4 MB). Read, not run: event streams and /v1/socket use the same code.
- **Cause.** crates/ledger/src/http/connection.rs, `poll_output` (WRITE_TIMEOUT, line 36), times how long the socket is not writable. Linux reports writability only when a third of the send buffer (up to 4 MiB) is free.
- **Open.** Fix idea, untried: TCP_NOTSENT_LOWAT, or check acknowledged bytes at the deadline. A progress-based fix of bug 126 or of bug 45 has the same pitfall.
- **Test.** The case `clients/http-closes-steady-slow-reader`.
