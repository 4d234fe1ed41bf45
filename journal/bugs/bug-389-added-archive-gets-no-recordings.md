# Bug 389: an added archive got no recordings

- **Found by** the independent tests of audiences and of the operator's tools.
- **Cause.** The voters accepted `record` after their restart, but executors read the archives only at their own start. That restart then discarded their chunks after 10 s.
- **Fix.** An executor that has unarchived chunks and no connection asks a voter each second, which answers its `UploadRecordings` with the archives' addresses. It then uploads to each new index or host. The first fix ignored a known index on a new host, which the test of the fixes found (`deployment/moved-archive-gets-no-recordings`). No message is new. A drained executor waits 5 minutes for an archive, or until its `stop_timeout`.
- **Further sites.** The other lists of archives are still read once, and lose nothing: without the voters' log an archive copies from its peer, and a relay without archives refuses delayed tokens. The guide now restarts every node.
- **Rejected.** Placing a recorded delegation only on a lease with archives needs a new rule and a new field, and would still refuse the match.
- **Test.** The cases `deployment/added-archive-gets-no-recordings` and `deployment/guide-for-added-archive-loses-recordings`.
- **Cost.** With every archive down, an executor's stop can take 5 minutes longer. Executors and voters of 0.2.0 still need the restart.
