# Bug 251: large writes kept a client on a dead connection to the leader

- **Found by** the independent test of clients.
- **Symptom.** A client that wrote 60 kB twice a second neither reconnected nor relayed after its path to the leader failed. Every transaction ended with `outcome_unknown`.
- **Cause.** Each unanswered transaction extended the allowed silence by its size at 16 KiB/s, without a limit. Above that rate, the allowance grew faster than the silence.
- **Fix.** The allowance is at most 5 s. Since bug 127 a node reports an upload's progress, on TCP and on WebSocket, so the allowance only has to cover the gap between two reports: one TLS record at 4 KiB/s.
- **Cost.** An upload that makes no progress at all for 8 s starts again on a new connection, whatever its size. That was bug 275, whose fix allows up to 15 s.
- **Tests.** `leaves_a_silent_leader_during_large_writes`, `keeps_the_leader_whose_upload_reports_are_one_tls_record_apart`, and the case `connections/large-writes-hide-unreachable-leader`.
