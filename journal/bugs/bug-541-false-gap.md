# Bug 541: a feed reported `gap` for a height that a paused archive retained

- **Found by** the independent test of the clients. The consumer started again, and lost retained changes.
- **Cause.** The client counted refusals instead of archives, so the shorter history answered for the silent one.
- **Fix.** A gap needs that answer from every archive of the chain, or a height before the latest history's start (bug 399), for which the client asks the refusing archive, or before a restore. Otherwise the request ends with `unavailable`. Listings and watches keep their count: the nodes retain the same few blocks, and their `gap` loses nothing that is stored. A recording's `gap` comes at the timeout.
- **What failed.** Without the history's start, `unavailable` kept a consumer of a lost history from starting again while an archive was down, and `gap` at the timeout was wrong after a long outage.
- **Tests.** `reports_no_gap_while_a_silent_archive_may_retain_the_height`, `reports_a_gap_at_once_for_a_height_before_a_new_history_or_a_restore`, `history/feed-reports-gap-of-retained-height`, `history/long-archive-outage-causes-false-gap`.
- **Cost.** While a listed archive is down, an expired height gets `unavailable`, until that archive returns or is removed. So does a history that 0.2.0 has restarted.
