# Bug 126: a listing never completes, and never times out, on a slow link

- **Found by** the independent test of the SDKs and the HTTP API, on `310bec8`, to which line numbers refer.
- **Symptom.** Behind a 1 Mbit/s link (tbf, 200 ms queue), `leasehold list` and TypeScript `listRecords` of 4.2 MB (36 s of link time) have no record and no error after 90 s and 11 MB. The SDKs choose the page size, so an application cannot avoid it. Read, not run: the same holds for a large read or watch block. See also bug 125.
- **Cause.** The node closes the connection after 10 s + 1 s per MB although bytes flow (crates/ledger/src/connection.rs:238; a limit that docs/internals/scheduling.md lists). The client repeats the same 4 MiB page on the next node, and its deadline does not run during a download (client-core/src/ledger/queries.rs, `extend_timeouts`, `redirect_queries`). Same kind as bug 45, at another site.
- **Fix.** The node times out only a client that accepts no byte for 10 s, as for bug 128, also during a backup. In the client, an interrupted download takes back the time that it had added to a request's deadline.
- **Cost.** A slow reader holds its response, and its share of the 512 MiB for large responses, for as long as it reads.
- **Tests.** `fails_a_read_whose_download_is_always_interrupted` in `client-core/tests/core/slow_links.rs`, that of bug 128, and the case `watches/listing-hangs-on-slow-link`.
