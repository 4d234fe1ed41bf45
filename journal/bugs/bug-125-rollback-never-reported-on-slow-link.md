# Bug 125: a client on a slow link is never told of a rollback

- **Found by** the independent test of the SDKs and the HTTP API, on `310bec8`, to which line numbers refer.
- **Symptom.** A match of 480 kB, whose executor is killed while the client's downlink falls to 128 kbit/s (tbf, 200 ms queue). The kept state needs 32 s. After 100 s and 1.5 MB, the applied transaction still has no outcome.
- **Cause (read).** That of bug 126. The outcome waits for `Query::Checkpoint` (client-core/src/handle/due_work.rs, `advance_ended`), and the node closes the connection after 10 s + 1 s per MB although bytes flow (crates/ledger/src/connection.rs:238).
- **Fix.** The node's timeout is that of bug 126. The client had also repeated the read on all five nodes before the first part arrived, and again whenever parts were over 0.5 s apart. It now closes all but the most advanced download, sends no copy behind an unanswered one, and allows gaps of up to 5 s in a transfer that has lasted.
- **Cost.** A node that dies silently during a slow download delays the client's reads by up to 5 s.
- **Tests.** `downloads_one_copy_of_an_answer_whose_parts_are_seconds_apart` in `client-core/tests/core/slow_links.rs`, and the case `handles/rollback-never-reported-on-slow-link`.
