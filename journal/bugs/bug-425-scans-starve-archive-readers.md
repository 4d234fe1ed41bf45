# Bug 425: one host's listings stopped an archive's feeds and delayed spectators

- **Found by** the independent test of the guards. 1,000 pending listings over deleted keys paused a feed for 10 s, and a delayed spectator for 20 s.
- **Cause.** All reads of an archive waited in one queue.
- **Fix.** Scans, changes and recordings have their own threads. Within each kind the clients' hosts take turns (`FairPermits`), also behind a trusted proxy. A scan that has waited 2 s is `overloaded`.
- **Tests.** `scans_delay_no_other_kind_and_are_refused_after_their_timeout`, `host_waits_for_one_request_of_another_hosts_backlog` and `history/anonymous-listings-starve-archive-readers`.
- **Cost.** Up to three times as many reading threads.
- **Ruled out.** `answer_peer` takes no thread from these, but only another archive reaches it, with one request at a time.
