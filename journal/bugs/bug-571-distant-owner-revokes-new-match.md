# Bug 571: a distant owner had its own new match revoked

- **Found by** the independent test of the core: `revokes/distant-owner-revokes-new-match`, with 470 ms each way and TLS.
- **Cause.** The client reported an executor 3 s after it first needed it. Its lookup, handshakes and open take six round trips.
- **Fix.** Before an executor has served it, a client waits for seven of its round trips to the ledger, and at most 7 s, which P4 permits.
- **Test.** `gives_its_first_connection_more_time_if_the_round_trip_is_long`, and the case.
- **Cost.** A distant client reports an executor that it has never reached up to 4 s later. Round trips above about 1.1 s, and the SDKs of 0.2.0, still show the bug.
