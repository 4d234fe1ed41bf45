# Bug 127: a ledger write never completes on a supported slow uplink

- **Found by** the independent test of the SDKs and the HTTP API, on `310bec8`, to which line numbers refer.
- **Symptom.** On a 64 kbit/s uplink (tbf), `put --timeout 90s` of 120 kB, which needs 17 s, sends 720 kB, ends with `outcome_unknown`, and writes nothing. Read, not run: so does `deploy_program`, in every SDK.
- **Cause (read).** The client assumes 16 KiB/s (crates/client-core/src/ledger/submissions.rs:30, MIN_UPLOAD_BYTES_PER_S). Its probe waits behind the upload, so `check_connections` (ledger/mod.rs) drops the connection after 3 s + 7 s, and the upload restarts from its first byte each time.
- **Fix.** While a frame is arriving, the node sends `Received` at most every 200 ms. The client counts that as progress, for the connection and for the request's timeout. A lower assumed rate would instead have delayed every failover during a large write.
- **Cost.** An upload of over 10 s still expires once, and is repeated with the long validity.
- **Tests.** `keeps_a_transaction_whose_upload_the_leader_reports` in `client-core/tests/core/slow_links.rs`, and the case `connections/write-never-completes-on-slow-uplink`.
