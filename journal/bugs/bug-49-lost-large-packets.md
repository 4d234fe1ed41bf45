# Bug 49: a path that drops large packets kept records locked

- **Found by** the independent test of histories.
- **Symptom.** Toward the ledger: an executor renewed its lease and committed nothing, or one match's checkpoint stalled all others. From the clients: it answered each open and no transaction, and was never reported.
- **Cause.** A connection with under 8 KiB unanswered was never replaced, and a run of losses was forgotten during the wait for a credit. Its only remedy was to give up the lease. A client counted each new connection's `Opened` as service, and the executor counted its first ping as contact.
- **Fix.** A connection with any transfer above 512 bytes unanswered is replaced after 2.4 s, and renewals bypass it. A checkpoint that was lost and fills a packet gets its own commit, which is sent last. After 12 missed blocks without progress, in which renewals did commit, the standby takes over or the delegation alone is revoked. After a stall, a client counts a new connection with an unanswered transaction as served only after an answer or three heartbeats with progress, and withholds its first ping from an unreachable executor until then.
- **What failed.** A long validity for every commit kept a small checkpoint in a lost commit until it was revoked too. So the first commit of several checkpoints still expires after four blocks. Progress at first needed 8 KiB on one connection. When a link slowed suddenly under 5,000 matches, the independent check then showed 426 healthy ones revoked and reverted. Any transfer above 1,500 bytes now counts at once; that run was not repeated.
- **Small packets.** Small checkpoints that together exceeded a packet were still lost together. Separate commits would not help, because TCP merges them. So for 60 s after an upload has timed out, each send to a voter has at most 488 bytes and `MSG_EOR`, which keeps Linux from merging it. Checkpoints of any size then commit. `TCP_MAXSEG` would have needed new connections.
- **Cost.** For that time, 7% more bytes and a system call per packet. While the fault lasts, commits wait up to 2.4 s once a minute.
- **Tests.** `checkpoints/small-checkpoints-share-lost-packet` is the case of the small packets. `crates/executor/tests/engine/uploads.rs`; `reports_an_executor_that_answers_each_open_but_no_transaction` in `client-core`; the cases `leases/lost-checkpoints-keep-lease`, `checkpoints/lost-commits-of-one-match-stall-others` and `leases/executor-that-answers-no-transaction`.
