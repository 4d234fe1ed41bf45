# Bug 125: a client on a slow link is never told of a rollback

- **Found by** the independent test of the SDKs and the HTTP API, on `310bec8`, to which line numbers refer.
- **Symptom.** A match of 480 kB, whose executor is killed while the client's downlink falls to 128 kbit/s (tbf, 200 ms queue). The kept state needs 32 s. After 100 s and 1.5 MB, the applied transaction still has no outcome.
- **Cause (read).** That of bug 126. The outcome waits for `Query::Checkpoint` (client-core/src/handle/due_work.rs, `advance_ended`), and the node closes the connection after 10 s + 1 s per MB although bytes flow (crates/ledger/src/connection.rs:238).
- **Open.** Fix idea, untried: time out only a download that makes no progress.
- **Test.** The case `clients/rollback-never-reported-on-slow-link`.
